"""Expert calls: replica choice, dispatch, execution and the sum of their outputs."""
