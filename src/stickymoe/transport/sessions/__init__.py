"""TLS sessions on the expert port, which kernels read and write without the GIL."""
