"""SIGHUP replaces the HTTPS certificate in every entry process, unless the new one is unusable."""

import asyncio
import contextlib
import os
import signal
import ssl

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from stickymoe.api.http.certificate import load_renewed_certificate
from stickymoe.cluster.process import start_child
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.node_config import HttpsConfig
from stickymoe.errors import UsageError
from tests.cluster.test_deployment import write_self_signed_certificate
from tests.cluster.test_entry_processes import CONNECTION_COUNT
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import run_command, write_topology_file
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

HOST = "127.0.0.1"


@pytest.fixture
def https(tmp_path):
    return HttpsConfig(tmp_path / "https.pem", tmp_path / "https-key.pem")


def renew_certificate(https, valid_days):
    write_self_signed_certificate(https.certificate_file, https.key_file, [HOST], valid_days)
    return https.certificate_file.read_text()


def test_an_unusable_certificate_is_refused_with_its_cause(https):
    renew_certificate(https, -1)
    with pytest.raises(UsageError, match="is valid only from"):
        load_renewed_certificate(https)
    earlier_key = https.key_file.read_bytes()
    renew_certificate(https, 1)
    encrypted_key = serialization.load_pem_private_key(
        https.key_file.read_bytes(), None
    ).private_bytes(
        serialization.Encoding.PEM,
        serialization.PrivateFormat.PKCS8,
        serialization.BestAvailableEncryption(b"password"),
    )
    for path, content, cause in [
        (https.key_file, earlier_key, "KEY_VALUES_MISMATCH"),
        (https.key_file, encrypted_key, "the key is encrypted"),
        (https.certificate_file, b"", "PEM"),
    ]:
        path.write_bytes(content)
        with pytest.raises(UsageError, match=cause):
            load_renewed_certificate(https)


async def test_every_entry_process_serves_the_last_usable_certificate(tmp_path, https, monkeypatch):
    monkeypatch.setenv("STICKYMOE_ENTRY_PROCESSES", "2")
    renew_certificate(https, 1)
    port, log_file = reserve_ports(9), tmp_path / "log"
    options = [f"--topology={write_topology_file(tmp_path / 't.toml', create_topology())}"]
    options += [f"--https-certificate={https.certificate_file}", f"--https-key={https.key_file}"]
    run_command("init", *options, f"--data-dir={tmp_path}", f"--base-port={port}", check=True)
    node = load_cluster_file(tmp_path).nodes[0]

    def fetch_certificates():
        return {ssl.get_server_certificate((HOST, port)) for _ in range(CONNECTION_COUNT)}

    async def reload_files(message):
        expected_count = log_file.read_text().count(message) + 2
        os.kill(process.pid, signal.SIGHUP)
        await wait_until(lambda: log_file.read_text().count(message) == expected_count)

    async def read_metrics():
        async with session.get(f"{node.url}/metrics") as response:
            return dict(line.rsplit(" ", 1) for line in (await response.text()).splitlines())

    async with contextlib.AsyncExitStack() as stack:
        log = stack.enter_context(log_file.open("ab"))
        process = stack.enter_context(start_child(node.command, log, log))
        stack.callback(process.kill)
        await wait_until(lambda: log_file.read_text().count("certificate reloaded") == 2, TIMEOUT_S)
        await wait_until(lambda: "node started" in log_file.read_text(), TIMEOUT_S)
        context = ssl.create_default_context(cafile=https.certificate_file)
        connector = aiohttp.TCPConnector(ssl=context, keepalive_timeout=TIMEOUT_S)
        session = await stack.enter_async_context(aiohttp.ClientSession(connector=connector))
        await read_metrics()  # Only this connection can outlast the first certificate.

        renewed = renew_certificate(https, 90)
        await reload_files("certificate reloaded")
        assert fetch_certificates() == {renewed}
        expiry = x509.load_pem_x509_certificate(renewed.encode()).not_valid_after_utc
        name = 'stickymoe_certificate_expiry_timestamp_seconds{certificate="https"}'
        assert float((await read_metrics())[name]) == expiry.timestamp()

        https.key_file.unlink()
        await reload_files("certificate not reloaded")
        assert fetch_certificates() == {renewed}
        assert (await read_metrics())['stickymoe_reload_failing{file="certificate"}'] == "1.0"
        monkeypatch.setenv("SSL_CERT_FILE", str(https.certificate_file))
        result = await asyncio.to_thread(run_command, "status", "--cluster", tmp_path)
        assert "previous HTTPS certificate: cannot load" in result.stdout
