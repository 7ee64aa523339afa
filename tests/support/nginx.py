"""nginx with its default proxy settings, in front of one node."""

import contextlib
import shutil
import subprocess

from tests.support.ports import lease_ports
from tests.support.waiting import wait_until

NGINX_PATH = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")
_TEMP_PATH_KINDS = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")


@contextlib.asynccontextmanager
async def run_nginx(directory, upstream_url, read_timeout_s=60, http_version="1.0"):
    """Yield the URL of the proxy, which keeps its files in the new `directory`."""
    directory.mkdir()
    temp_paths = "".join(f"{kind}_temp_path {kind};" for kind in _TEMP_PATH_KINDS)
    with lease_ports(1) as port:
        (directory / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}"
            f"http {{ access_log off; proxy_read_timeout {read_timeout_s}s; {temp_paths}"
            f"proxy_http_version {http_version};"
            f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {upstream_url}; }} }} }}"
        )
        command = [NGINX_PATH, "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
        with subprocess.Popen(command) as process:
            try:
                await wait_until((directory / "nginx.pid").exists)  # Written after `listen`.
                yield f"http://127.0.0.1:{port}"
            finally:
                process.kill()
