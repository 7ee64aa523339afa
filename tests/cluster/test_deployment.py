"""The deployment guide's steps: `init` with hosts and HTTPS, copied directories, `serve`."""

import contextlib
import ipaddress
import json
import shutil
import ssl
from datetime import UTC, datetime, timedelta

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from stickymoe.client import ClusterClient, ConnectionFailedError, NodeClient
from stickymoe.cluster.credentials import Credential, save_credential
from stickymoe.cluster.process import build_command, start_child
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
MESSAGE = "a confidential message"


def write_self_signed_certificate(certificate_file, key_file, hosts=HOSTS, valid_days=1):
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string("CN=test")
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(
        name, name, key.public_key(), 1, now - timedelta(days=2), now + timedelta(days=valid_days)
    )
    addresses = [x509.IPAddress(ipaddress.ip_address(host)) for host in hosts]
    builder = builder.add_extension(x509.SubjectAlternativeName(addresses), critical=False)
    save_credential(Credential(builder.sign(key, hashes.SHA256()), key), certificate_file, key_file)


async def test_copied_node_directories_serve_https_and_log_no_text(tmp_path):
    topology = create_topology()
    sites = [replace(site, hosts=(host,)) for site, host in zip(topology.sites, HOSTS, strict=True)]
    write_topology_file(tmp_path / "topology.toml", replace(topology, sites=tuple(sites)))
    write_self_signed_certificate(tmp_path / "https.pem", tmp_path / "https-key.pem")
    options = ["--topology=topology.toml", "--data-dir=cluster", f"--base-port={reserve_ports(3)}"]
    options += ["--https-certificate=https.pem", "--https-key=https-key.pem"]
    run_command("init", *options, cwd=tmp_path, check=True)
    cluster = load_cluster_file(tmp_path / "cluster")
    shutil.move(tmp_path / "cluster" / "nodes", tmp_path / "hosts")
    shutil.rmtree(tmp_path / "cluster")

    with contextlib.ExitStack() as processes, (tmp_path / "log").open("ab") as log:
        for config_file in tmp_path.glob("hosts/*/node.json"):
            process = start_child(build_command("serve", str(config_file)), log, log)
            processes.callback(processes.enter_context(process).kill)
        context = ssl.create_default_context(cafile=tmp_path / "https.pem")
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
            urls = [node.url for node in cluster.nodes]
            client = ClusterClient(session, urls, cluster.api_key, TIMEOUT_S)
            turn = await client.put_turn("secure", 0, TurnRequest(message=MESSAGE, max_tokens=4))
            plaintext_client = NodeClient(session, urls[0].replace("https", "http"), "unused")
            with pytest.raises(ConnectionFailedError):
                await plaintext_client.get_dialogue("secure")

    assert all(url.startswith("https://") for url in urls) and len(turn.saved_on) >= 2
    log_text = (tmp_path / "log").read_text()
    assert all(json.loads(line)["node"] for line in log_text.splitlines())
    assert log_text and MESSAGE not in log_text and cluster.api_key not in log_text


def test_init_and_serve_report_unusable_options(tmp_path):
    assert_usage_error(run_command("init", "--https-key=key.pem", cwd=tmp_path), "together")
    assert_usage_error(run_command("serve", tmp_path / "node.json"), "No such file")
    (tmp_path / "file").touch()
    assert_usage_error(run_command("init", "--data-dir", tmp_path / "file"), "data directory")
