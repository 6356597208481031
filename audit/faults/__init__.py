"""Everything that the audit does to a cluster, in families that `--kinds` chooses from.

A new fault is a function in one of these modules, and a line here. A seed's faults are dealt from the chosen
families in this order, so a new line changes what the seeds of its family do. The default is all of
`FAMILIES`, so a new family goes into `ON_REQUEST`.
"""

from . import (
    changes,
    clocks,
    disks,
    embedded,
    exports,
    groups,
    hoarders,
    hostile,
    kernels,
    links,
    loads,
    memory,
    neighbours,
    pairs,
    power,
    processes,
    racks,
    ray_hosts,
    slow,
    stranger,
    widths,
)
from .fault import Fault, Scope, Trait

ALONE = Trait.ALONE | Trait.MAY_STALL
LINGERS = Trait.NEEDS_WHOLE_CLUSTER | Trait.LINGERS

FAMILIES = {
    "machines": [
        Fault(disks.wipe, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(disks.restore_old_disk, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(disks.rot, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(processes.kill_coordinator, Trait.AT_COORDINATOR),
        Fault(processes.pause_coordinator, Trait.AT_COORDINATOR),
        Fault(links.lose_replies, Trait.AT_COORDINATOR | Trait.MAY_STALL),
        Fault(links.reset_all_connections, Trait.AT_COORDINATOR | Trait.LINGERS, Scope.EVERY_MACHINE),
        Fault(processes.pause_lone_leader, Trait.AT_COORDINATOR | ALONE),
        Fault(disks.old_catalogue, Trait.AT_COORDINATOR | ALONE),
        Fault(links.cut_link, scope=Scope.LINK),
        Fault(links.cut_link_one_way, scope=Scope.LINK),
        Fault(processes.kill_node),
        Fault(processes.crash_node),
        Fault(processes.kill_machine),
        Fault(links.crash_silently),
        Fault(processes.pause_node),
        Fault(processes.pause_machine),
        Fault(links.cut_off),
        Fault(links.cut_inward),
        Fault(links.cut_outward),
        Fault(links.reset_connections, Trait.LINGERS),
        Fault(links.lose_packets, Trait.LINGERS),
        Fault(disks.fill_disk, Trait.LINGERS),
        Fault(processes.kill_everything, ALONE, Scope.EVERY_MACHINE),
        Fault(changes.add_machine, Trait.NEEDS_WHOLE_CLUSTER, Scope.SPARE_MACHINE),
        Fault(changes.drain_node, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(changes.drain_dead_node, Trait.NEEDS_WHOLE_CLUSTER),
    ],
    "power": [
        Fault(power.lose_power),
        Fault(power.lose_all_power, ALONE, Scope.EVERY_MACHINE),
    ],
    "sick_disks": [
        Fault(disks.hang_disk, LINGERS | Trait.ALONE),
        Fault(disks.hide_disk, Trait.NEEDS_WHOLE_CLUSTER | Trait.ALONE),
    ],
    "failing_disks": [
        Fault(disks.make_disk_read_only, LINGERS),
        Fault(disks.rename_folders, LINGERS),
        Fault(disks.mount_late, LINGERS | Trait.ALONE),
        Fault(exports.hang_export_folder, LINGERS | Trait.ALONE, Scope.NO_MACHINE),
    ],
    "half_leaders": [
        Fault(links.cut_leader_from_etcd, LINGERS | Trait.AT_COORDINATOR),
        Fault(links.cut_leader_from_nodes, LINGERS | Trait.AT_COORDINATOR),
        Fault(links.reset_sessions, LINGERS | Trait.AT_COORDINATOR, Scope.EVERY_MACHINE),
    ],
    "half_machines": [
        Fault(links.lose_all_large_packets, LINGERS),
        Fault(links.misdirect_address, LINGERS),
        Fault(processes.exhaust_descriptors, LINGERS),
        Fault(processes.crash_loop, LINGERS),
        Fault(slow.stutter, LINGERS),
        Fault(changes.fail_during_drain, LINGERS | Trait.ALONE),
    ],
    "pairs": [
        Fault(pairs.kill_and_cut, LINGERS | Trait.ALONE),
        Fault(pairs.fill_disk_and_kill_leader, LINGERS | Trait.ALONE),
    ],
    "clocks": [
        Fault(clocks.step_clock, LINGERS),
        Fault(clocks.step_clocks_and_leader, LINGERS | Trait.AT_COORDINATOR | Trait.ALONE),
    ],
    "late_nodes": [
        Fault(power.boot_nodes_late, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
    ],
    "groups": [
        Fault(groups.kill_under_groups, Trait.NEEDS_WHOLE_CLUSTER | ALONE),
        Fault(hostile.endless_jobs_in_groups, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
    ],
    "groups_and_power": [
        Fault(groups.lose_power_under_groups, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
        Fault(groups.lose_power_under_checkpoints, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
    ],
    "loads": [
        Fault(loads.kill_during_load, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(loads.crash_silently_during_load, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(loads.pause_during_load, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(loads.cut_off_during_load, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(loads.wipe_during_load, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(loads.kill_leader_during_load, Trait.NEEDS_WHOLE_CLUSTER | Trait.AT_COORDINATOR),
    ],
    "loads_and_power": [
        Fault(loads.lose_all_power_after_load, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
    ],
    "young_loads": [
        Fault(loads.stutter_during_load, Trait.NEEDS_WHOLE_CLUSTER | ALONE),
        Fault(loads.stutter_in_turn_during_load, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
    ],
    "kernels": [
        Fault(kernels.kill_under_core_numbers, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(kernels.kill_under_turns, Trait.NEEDS_WHOLE_CLUSTER),
    ],
    "widths": [
        Fault(widths.pause_then_kill, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
    ],
    "slow": [
        Fault(slow.slow_processor, Trait.NEEDS_WHOLE_CLUSTER),
        Fault(slow.slow_link, Trait.NEEDS_WHOLE_CLUSTER),
    ],
    "half_links": [
        Fault(links.lose_large_packets, Trait.NEEDS_WHOLE_CLUSTER, Scope.LINK),
    ],
    "memory": [
        Fault(memory.outage_under_a_wide_job, Trait.NEEDS_WHOLE_CLUSTER | ALONE),
        Fault(memory.outage_under_a_shared_pass, Trait.NEEDS_WHOLE_CLUSTER | ALONE),
    ],
    "hostile": [
        Fault(hostile.poison_catalogue, Trait.AT_COORDINATOR | ALONE),
        Fault(hostile.replace_snapshot, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.EVERY_MACHINE),
        Fault(hostile.huge_requests, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.requests_at_the_limits, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.long_in_lists, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.endless_jobs, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.endless_load, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.touch_what_is_anothers, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.reuse_keys, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hostile.reuse_download_folder, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
    ],
    "mistakes": [
        Fault(neighbours.filters_at_the_limit, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(neighbours.wide_row_queries, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(neighbours.forge_owner, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
    ],
    "waits": [
        Fault(neighbours.endless_riders, Trait.NEEDS_WHOLE_CLUSTER | Trait.ALONE, Scope.NO_MACHINE),
        Fault(neighbours.stacked_groups, Trait.NEEDS_WHOLE_CLUSTER | Trait.ALONE, Scope.NO_MACHINE),
    ],
    "costs": [
        Fault(neighbours.split_many_sources, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(neighbours.wide_searches_ahead, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(neighbours.swollen_footer, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
    ],
    "hoarders": [
        Fault(hoarders.race_quotas, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
        Fault(hoarders.fill_etcd, LINGERS | Trait.ALONE, Scope.NO_MACHINE),
        Fault(hoarders.kill_leader_over_kept_results, LINGERS | Trait.AT_COORDINATOR | Trait.ALONE),
    ],
    "other_programs": [
        Fault(memory.restart_beside_memory_kills, LINGERS | Trait.ALONE, Scope.EVERY_MACHINE),
    ],
    "stranger": [
        Fault(stranger.idle_connections, scope=Scope.NO_MACHINE),
        Fault(stranger.half_open_connections, scope=Scope.NO_MACHINE),
        Fault(stranger.garbage, scope=Scope.NO_MACHINE),
        Fault(stranger.ask_without_token, Trait.NEEDS_WHOLE_CLUSTER, Scope.NO_MACHINE),
    ],
}

ON_REQUEST = {
    "kept_results": [
        Fault(hoarders.kill_nodes_under_starved_leader, LINGERS | Trait.ALONE | Trait.NOT_AT_COORDINATOR),
    ],
    "spilling_loads": [
        Fault(loads.fill_disk_under_spilling_load, LINGERS | Trait.ALONE),
    ],
    "long_loads": [
        Fault(loads.crash_loop_under_long_load, LINGERS | Trait.ALONE),
    ],
    "waiting_loads": [
        Fault(loads.pause_while_batch_joins_load, Trait.NEEDS_WHOLE_CLUSTER | ALONE, Scope.LINK),
    ],
    "dead_drains": [
        Fault(changes.die_while_drained, LINGERS | Trait.ALONE),
    ],
    "racks": [
        Fault(racks.kill_rack, LINGERS | Trait.ALONE, Scope.RACK),
        Fault(racks.pause_rack, LINGERS | Trait.ALONE, Scope.RACK),
        Fault(racks.cut_off_rack, LINGERS | Trait.ALONE, Scope.RACK),
        Fault(racks.lose_rack, LINGERS | Trait.ALONE, Scope.RACK),
    ],
    "comings_and_goings": [
        Fault(racks.restart_nodes_in_turn, LINGERS | Trait.ALONE, Scope.EVERY_MACHINE),
        Fault(racks.take_spot_machine_away, LINGERS | Trait.ALONE, Scope.SPARE_MACHINE),
    ],
    "full_catalogue": [
        Fault(embedded.fill_catalogue_disk, LINGERS | Trait.ALONE | Trait.AT_COORDINATOR),
        Fault(embedded.fill_catalogue_disk_and_restart, LINGERS | Trait.ALONE | Trait.AT_COORDINATOR),
    ],
    "lost_catalogue": [
        Fault(disks.lose_catalogue, LINGERS | Trait.ALONE | Trait.AT_COORDINATOR),
    ],
    "lost_embedded_catalogue": [
        Fault(embedded.lose_embedded_catalogue, LINGERS | Trait.ALONE | Trait.AT_COORDINATOR),
    ],
    "ray_hosts": [
        Fault(ray_hosts.restart_ray, LINGERS | Trait.ALONE | Trait.NOT_AT_COORDINATOR),
        Fault(ray_hosts.kill_ray, LINGERS | Trait.ALONE | Trait.NOT_AT_COORDINATOR),
        Fault(ray_hosts.kill_ray_under_coordinator, Trait.NEEDS_WHOLE_CLUSTER | ALONE | Trait.AT_COORDINATOR),
    ],
}
"""Families that are dealt only if they are named, so that the default seeds keep their faults."""

TESTBEDS = {
    "embedded": ON_REQUEST["full_catalogue"] + ON_REQUEST["lost_embedded_catalogue"],
    "ray": ON_REQUEST["ray_hosts"],
}
"""The faults of each testbed that has no etcd."""

NEED_BLOCK_DISKS = [
    fault
    for family in (
        "power",
        "sick_disks",
        "failing_disks",
        "late_nodes",
        "groups_and_power",
        "loads_and_power",
    )
    for fault in FAMILIES[family]
]


def choose(names: str) -> list[Fault]:
    """The faults of a list of families and single faults, separated by commas."""
    families = FAMILIES | ON_REQUEST
    known = families | {fault.name: [fault] for family in families.values() for fault in family}
    try:
        return [fault for name in names.split(",") for fault in known[name]]
    except KeyError as unknown:
        raise ValueError(f"no fault or family is called {unknown}") from None


def testbed_of(fault: Fault) -> str:
    return next((testbed for testbed, faults in TESTBEDS.items() if fault in faults), "etcd")
