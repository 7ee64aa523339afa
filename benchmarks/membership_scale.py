"""Simulates the membership protocol at four cluster sizes.

Run `python -m benchmarks.membership_scale`. Every node publishes a 200-byte expert map once and a
new 24-byte load every second. CPU time covers the protocol and its encoding, not TLS or sockets.
"""

from tests.support.gossip_simulation import GossipSimulation

CLUSTER_SHAPES = [(12, 1), (43, 1), (43, 4), (250, 4)]
MEASURED_S = 25  # The flood interval of 1,000 nodes.


def publish_loads(simulation: GossipSimulation, duration_s: int) -> None:
    cores = list(simulation.cores.values())
    for step in range(10 * duration_s):
        for core in cores[step % 10 :: 10]:
            core.publish("dialogues.load", simulation.rng.randbytes(24))
        simulation.run_for(0.1)


def measure_cluster(site_count: int, nodes_per_site: int) -> dict[str, float]:
    simulation = GossipSimulation(site_count, nodes_per_site)
    names = list(simulation.nodes)
    for core in simulation.cores.values():
        core.publish("placement.inventory", simulation.rng.randbytes(200))
    results = {"start_s": simulation.run_until(lambda: simulation.is_component(names), 60)}
    publish_loads(simulation, 6)

    simulation.message_count = simulation.byte_count = simulation.cpu_ns = 0
    publish_loads(simulation, MEASURED_S)
    node_seconds = len(names) * MEASURED_S
    results["messages_per_s"] = simulation.message_count / node_seconds
    results["kb_per_s"] = simulation.byte_count / node_seconds / 1e3
    results["cpu_percent"] = simulation.cpu_ns / node_seconds / 1e7
    results["slowest_value_s"] = simulation.run_until(
        lambda: all(simulation.has_spread("dialogues.load", name) for name in names), 60
    )

    simulation.paused_nodes = set(names[:nodes_per_site])
    survivors = names[nodes_per_site:]
    results["site_loss_s"] = simulation.run_until(lambda: simulation.is_component(survivors), 60)
    return results


if __name__ == "__main__":
    for site_count, nodes_per_site in CLUSTER_SHAPES:
        results = measure_cluster(site_count, nodes_per_site)
        columns = " ".join(f"{name}={value:.2f}" for name, value in results.items())
        print(f"nodes={site_count * nodes_per_site} {columns}", flush=True)
