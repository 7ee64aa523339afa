"""The cost of a node outside its engine."""
