"""Corrupts a history, to show that each rule can fail."""
from __future__ import annotations

import math
import multiprocessing
import os
import re
import sys
from collections.abc import Callable
from typing import Any

from checks import Checker
from records import SITES, HarnessError, Record, get_size_class


def run_tamper_test(history: list[Record]) -> int:
    """Corrupt `history` in one way at a time, and return how many corruptions their check missed."""
    baseline = Checker(history).run_checks()

    def select_records(checker: Checker, kind: str, **fields: Any) -> list[Record]:
        return [record for record in checker.records[kind] if all(record.get(key) == value for key, value in fields.items())]

    def find_saved_path(checker: Checker, size_class: str) -> str:
        return next(f"durable/{record['name']}" for record in select_records(checker, "durable_create", outcome="ok")
                    if get_size_class(record["size"]) == size_class and int(record["name"].split(".")[1]) % 3)

    def get_log_tokens(checker: Checker) -> list[str]:
        return max((entry["content"]["tokens"] for path, entry in checker.trees["munich"].items() if re.search(r"^site/.*/log\.\d", path)), key=len)

    def remove_versions(checker: Checker) -> None:
        for path in [path for path in checker.trees[SITES[-1]] if path.startswith("versions/") and path.endswith("/f")]:
            del checker.trees[SITES[-1]][path]

    def make_reads_stale(checker: Checker) -> None:
        for record in select_records(checker, "register_read", outcome="ok")[::3]:
            record["sequence"] = 0

    def accept_refused_calls(checker: Checker) -> None:
        record = next(record for record in select_records(checker, "durable_create", outcome="ok"))
        checker.records["no_quorum"].append({"site": record["site"], "start": record["start"] - 0.001, "end": record["end"] + 0.001})

    def duplicate_exclusive_create(checker: Checker) -> None:
        for record in select_records(checker, "name", action="create", outcome="EEXIST"):
            record["calls"][0][3], record["inode"] = "ok", 7

    def scale_lag(checker: Checker) -> None:
        for status in checker.records["status"]:
            for state in status["sites"].values():
                for values in [*state["lag"], state["potential_loss"] or {}]:
                    values.update({key: value * (0.1 if "seconds" in key else 0.001) for key, value in values.items() if isinstance(value, (int, float))})

    def get_holder(checker: Checker) -> Record:
        return select_records(checker, "lock", outcome="ok", site="austin", method="flock")[1]

    def update_records(kind: str, fields: Record, **filters: Any) -> Callable[[Checker], Any]:
        return lambda checker: [record.update(fields) for record in select_records(checker, kind, **filters)]

    def update_entries(pattern: str, **fields: Any) -> Callable[[Checker], Any]:
        return lambda checker: [entry.update(fields) for path, entry in checker.trees["austin"].items() if re.match(pattern, path)]

    def add_entry(path: str) -> Callable[[Checker], Any]:
        return lambda checker: checker.trees["austin"].update({path: checker.trees["austin"]["site/austin/slots"]})

    def remove_entries(pattern: str) -> Callable[[Checker], Any]:
        return lambda checker: [checker.trees["austin"].pop(path) for path in list(checker.trees["austin"]) if re.match(pattern, path)]

    def fail_first_call(checker: Checker) -> None:
        call = select_records(checker, "durable_create", outcome="ok")[0]["calls"][0]
        call[1], call[3] = call[1] - 20, "EIO"

    def split_unknown_rename(checker: Checker) -> None:
        record = select_records(checker, "durable_change", action="rename", outcome="ok")[0]
        record["calls"][0][3] = "ETIMEDOUT"
        add_entry(f"durable/{record['name']}")(checker)

    def hide_synced_files(checker: Checker) -> None:
        checker.records["sync"] += [{"site": site, "start": checker.origin + 5, "end": checker.origin + 6} for site in SITES]
        update_records("durable_read", {"outcome": "ENOENT", "content": None})(checker)

    def change_read_digests(checker: Checker) -> None:
        for edit in (edit for record in checker.records["edit"][:50] for edit in record["edits"]):
            edit["digest"] = ""

    def delay_calls(kind: str, fault: str | None, delay_s: float) -> Callable[[Checker], Any]:
        """Replace the faults by one of the kind `fault` that lasts for the whole run, and lengthen the calls of `kind`."""
        def corrupt_history(checker: Checker) -> None:
            checker.records["fault"] = [{"site": site, "fault": fault, "start": 0.0, "end": math.inf} for site in SITES if fault]
            checker.records["mount_fault"] = []
            for call in (call for record in checker.records[kind] for call in record["calls"]):
                call[2] += delay_s
        return corrupt_history

    def hide_remote_writes(checker: Checker) -> None:
        checker.records["partition"].clear()
        checker.records["fault"].clear()
        make_reads_stale(checker)

    def fail_on_hard_mount(checker: Checker) -> None:
        checker.records["run"][0]["mount_options"] = "--hard"
        update_records("probe", {"outcome": "EIO"})(checker)

    def hide_data(checker: Checker) -> None:
        names = [record["name"] for record in checker.records["durable_create"]]
        checker.records["sync"] += [{"site": site, "start": checker.origin + 5, "end": checker.origin + 6} for site in SITES]
        checker.records["incomplete"] += [{"site": site, "start": 1e17, "names": names} for site in SITES]

    def fence_held_slots(checker: Checker) -> None:
        for record in checker.records["held_slot"][::2]:
            record.pop("saved_at", None)
            record["read_back"] = 0

    def change_frozen_values(checker: Checker) -> None:
        for index, record in enumerate(record for record in checker.records["frozen_read"] if "values" in record):
            record["values"] = {mount: [["0"], [str(100000 + index)], ["0"], ["0"]] for mount in record["values"]}

    def omit_final_files(checker: Checker) -> None:
        remove_entries("killed/.*/.*/|quota/")(checker)

    corrupt_content = {"state": "corrupt", "token": None}
    corruptions: list[tuple[list[str], Callable[[Checker], Any]]] = [
        (["durable_names", "identical_trees"], lambda checker: checker.trees[SITES[-1]].pop(find_saved_path(checker, "inline"))),
        (["durable_data_many_chunks"], lambda checker: checker.trees["munich"][find_saved_path(checker, "many_chunks")]["content"].update(state="corrupt")),
        (["refusal_has_no_effect"], lambda checker: select_records(checker, "durable_create", outcome="ok")[0]["calls"][0].__setitem__(3, "EIO")),
        (["no_write_without_quorum"], accept_refused_calls),
        (["read_your_writes", "monotonic_reads", "causal_order", "causal_order_three_sites", "close_to_open"], make_reads_stale),
        (["linearizable_mutations"], duplicate_exclusive_create),
        (["append_once"], lambda checker: get_log_tokens(checker).append(get_log_tokens(checker)[0])),
        (["append_order"], lambda checker: get_log_tokens(checker).reverse()),
        (["lock_exclusion"], lambda checker: get_holder(checker).update(released_at=get_holder(checker)["released_at"] + 10)),
        (["lock_counter"], lambda checker: get_holder(checker).update(value=1000000)),
        (["concurrent_versions_kept", "edit_beats_delete"], remove_versions),
        (["valid_final_tree"], lambda checker: checker.trees["austin"][find_saved_path(checker, "inline")].update(link_count=2)),
        (["no_orphans"], lambda checker: checker.trees["austin"].pop(next(path for path in checker.trees["austin"] if path.endswith("/anchor3")))),
        (["convergence_30_s"], lambda checker: checker.records["convergence"][-1].update(heal_time=checker.origin - 31)),
        (["lag_seconds", "lag_bytes", "potential_loss"], scale_lag),
        (["durable_data_inline", "durable_data_one_chunk", "durable_partial_writes"], update_entries("durable/", content=corrupt_content, digest="")),
        (["no_foreign_bytes"], update_records("durable_read", {"content": corrupt_content})),
        (["unknown_outcome_is_atomic"], split_unknown_rename),
        (["visible_after_sync"], hide_synced_files),
        (["refusal_time", "writable_with_quorum"], fail_first_call),
        (["recovery"], update_records("recovery", {"is_healthy": False})),
        (["atomic_replace"], update_records("register_read", {"sequence": None}, key="austin-0/symlink")),
        (["durable_overwrites"], update_entries("causal/.*/owner", uid=1)),
        (["linearizable_stat"], update_records("name", {"inode": 7}, action="stat", outcome="ok")),
        (["no_conflict_within_site", "conflict_suffix"], add_entry("site/austin/slots.conflict-nowhere")),
        (["create_survives_clash_or_removal"], remove_entries("versions/.*/new")),
        (["no_blended_version"], update_entries("versions/.*/f$", content=corrupt_content)),
        (["unique_names_in_listing"], update_records("tree_walk", {"duplicates": ["x0"]})),
        (["valid_fsck_snapshot"], update_records("fsck", {"violations": ["cycle"]})),
        (["readable_after_sync"], update_records("final_tree", {"errors": ["EIO"]})),
        (["final_sync"], update_records("final_sync", {"exit_status": 1})),
        (["documented_errors"], update_records("held_open", {"outcome": "ESTALE"})),
        (["held_append_contiguous"], update_entries("site/austin/log.O_WRONLY", content={"tokens": [None]})),
        (["held_append_once"], update_entries("site/austin/log.O_", content={"tokens": []})),
        (["range_exclusion"], update_records("range", {"released_at": math.inf}, outcome="ok", index=0, value=3)),
        (["range_counter"], update_records("range", {"value": 1}, outcome="ok", value=3)),
        (["mapped_stores_kept"], update_records("slot_read", {"sequences": [1, 1]})),
        (["raced_log_is_intact", "open_file_survives_delete"], update_entries("handles/.*/log", content={"tokens": [None]})),
        (["owner_was_set", "racing_modes_intersect", "racing_xattrs_kept"], update_entries("access/", uid=5, mode=0o777, xattrs={})),
        (["union_path_resolves"], update_records("union", {"outcome": "ENOENT"})),
        (["union_keeps_entries"], remove_entries("unions/1/a/b/")),
        (["union_has_no_suffix"], add_entry("unions/1.conflict-munich-1")),
        (["split_listing_once", "split_listing_current"], update_records("split_listing", {"initial_count": 1, "names": []}, outcome="ok")),
        (["split_final_names"], update_entries("split/", names=[])),
        (["write_order"], update_records("ordered_read", {"sequences": [0]})),
        (["edited_ranges_match"], change_read_digests),
        (["edited_files_match"], update_entries("edits/", digest="")),
        (["failover_time"], delay_calls("probe", "kill", 2)),
        (["failover_time_shared_files"], delay_calls("append", "kill", 2)),
        (["partition_latency"], delay_calls("probe", None, 2)),
        (["partition_latency_shared_files"], delay_calls("append", None, 2)),
        (["lease_delay"], delay_calls("probe", "pause_mount", 1)),
        (["holder_delay"], delay_calls("append", "pause_mount", 17)),
        (["visibility_time"], hide_remote_writes),
        (["marker_follows_output"], update_entries("jobs/", content=corrupt_content)),
        (["hard_mount_waits"], fail_on_hard_mount),
        (["status_time"], lambda checker: checker.records["status"][0].update(end=checker.records["status"][0]["start"] + 6)),
        (["status_verdict"], update_records("status", {"verdict": "healthy"})),
        (["status_counts"], update_records("final_counts", {"file_count": 1})),
        (["sync_covers_data", "lag_covers_data"], hide_data),
        (["held_slot_saved", "no_fence_without_lease_expiry"], fence_held_slots),
        (["follower_is_current"], update_records("follow", {"tokens": []})),
        (["follower_reads_prefix"], update_records("follow", {"tokens": [None]})),
        (["mapping_is_current"], update_records("watched_read", {"sequence": 1})),
        (["no_effect_after_exit", "usage_is_exact", "quota_keeps_accepted_bytes"], omit_final_files),
        (["interrupted_lock_exclusion"], update_records("interrupted_lock", {"released_at": math.inf}, outcome="ok")),
        (["interrupted_lock_is_free"], lambda checker: (checker.records["fault"].clear(), update_records("interrupted_lock", {"outcome": "EINTR"})(checker))),
        (["sqlite_is_intact", "sqlite_keeps_commits"], update_records("final_database", {"integrity": "malformed", "rows": []})),
        (["snapshot_exists", "tag_exists", "clone_exists"], update_records("frozen_read", {"outcome": "ENOENT"})),
        ([f"{source}_{rule}" for source in ("snapshot", "tag", "clone") for rule in ("is_immutable", "has_earlier_saves", "has_no_later_saves")]
         + ["snapshot_is_one_instant", "tag_is_one_instant"], change_frozen_values),
        (["command_survives_failover"], update_records("freeze", {"outcome": "ETIMEDOUT"})),
        (["one_writer_has_no_conflict"], add_entry("one_writer/log.0.conflict-munich-1")),
        (["one_writer_keeps_appends"], update_entries("one_writer/log", content={"tokens": []})),
    ]
    if baseline.records["site_loss"]:
        corruptions = [entry for entry in corruptions if set(entry[0]) <= set(baseline.case_counts)] + [
            (["retirement_succeeds"], update_records("site_loss", {"exit_status": 1})),
            (["protected_file_survives", "protected_version_survives"], update_entries("durable/|rewrites/|lost", content=corrupt_content))]
    covered_rules = {promise for promises, _ in corruptions for promise in promises}
    if (uncovered_rules := set(baseline.case_counts) - covered_rules) and not baseline.records["site_loss"]:
        raise HarnessError(f"no corruption covers the rules {sorted(uncovered_rules)}")

    def check_corruption(promises: list[str], corrupt_history: Callable[[Checker], Any]) -> None:
        """Runs in a child process, whose copy of `history` it changes. The exit status is 1 if a rule missed that."""
        if not any(baseline.case_counts[promise] for promise in promises) and promises != ["hard_mount_waits"]:
            print(f"tampering for {promises}: the history has no case", flush=True)
            sys.exit(0)
        checker = Checker(history)
        corrupt_history(checker)
        checker.run_checks()
        missed = [promise for promise in promises if len(checker.violations[promise]) <= len(baseline.violations[promise])]
        for promise in promises:
            print(f"tampering for {promise}: {'MISSED' if promise in missed else 'detected'}", flush=True)
        sys.exit(bool(missed))

    missed_count, process_count = 0, len(os.sched_getaffinity(0))
    for index in range(0, len(corruptions), process_count):
        processes = [multiprocessing.Process(target=check_corruption, args=corruption) for corruption in corruptions[index:index + process_count]]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
            missed_count += process.exitcode != 0
    return missed_count
