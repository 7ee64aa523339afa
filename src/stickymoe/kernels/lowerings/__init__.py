"""LLVM emitters for each instruction set. `kernels.lowering` documents and selects them."""
