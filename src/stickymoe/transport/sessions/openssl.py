"""Reads and writes a pyOpenSSL session from a kernel."""

import importlib
from collections.abc import Callable

import llvmlite.binding
import numpy as np
from OpenSSL import SSL

from stickymoe.native.compiler import kernel
from stickymoe.native.libc import declare_function
from stickymoe.native.pointer import Pointer

# The OpenSSL build that pyOpenSSL uses. Only this module exposes the addresses of its functions.
_openssl = importlib.import_module("cryptography.hazmat.bindings._rust")._openssl
_SSL_ERROR_WANT_READ = _openssl.lib.SSL_ERROR_WANT_READ
_SSL_ERROR_WANT_WRITE = _openssl.lib.SSL_ERROR_WANT_WRITE


def _declare_openssl_function(name: str) -> Callable[..., int]:
    address = int(_openssl.ffi.cast("uintptr_t", _openssl.ffi.addressof(_openssl.lib, name)))
    llvmlite.binding.add_symbol(f"stickymoe_{name}", address)
    return declare_function(f"stickymoe_{name}")


_ssl_read = _declare_openssl_function("SSL_read")
_ssl_write = _declare_openssl_function("SSL_write")
_ssl_get_error = _declare_openssl_function("SSL_get_error")
_clear_openssl_errors = _declare_openssl_function("ERR_clear_error")


def get_session_address(connection: SSL.Connection) -> int:
    return int(_openssl.ffi.cast("uintptr_t", connection._ssl))


@kernel
def transfer_session_bytes(session: int, data: Pointer[np.uint8], limit: int, is_send: bool) -> int:
    """Send or receive until the socket would block. Return the byte count, or -1 on failure."""
    byte_count = 0
    while byte_count < limit:
        if is_send:
            result = _ssl_write(session, data + byte_count, limit - byte_count)
        else:
            result = _ssl_read(session, data + byte_count, limit - byte_count)
        if result <= 0:
            error = _ssl_get_error(session, result)
            if error != _SSL_ERROR_WANT_READ and error != _SSL_ERROR_WANT_WRITE:
                _clear_openssl_errors()
                return -1
            break
        byte_count += result
    return byte_count
