"""The rules for the workloads of feature_workloads.py, for `status`, and for the time limits."""
from __future__ import annotations

import bisect
import itertools
import math
import stat
from typing import Any

from feature_workloads import CHAIN_LENGTH, QUOTA_BYTES
from handle_checks import group_records
from records import NAMESPACE_CALLS, ONE_NODE_FAULTS, SITES, Record, find_call, get_site

FAILOVER_LIMIT_S = 2.0
LEASE_DELAY_LIMIT_S = 1.0
HOLDER_DELAY_LIMIT_S = 16.5
WRITE_LEASE_S = 10.0
STATUS_LIMIT_S = 5.0
VISIBILITY_LIMIT_S = 8.0
RECONNECTION_LIMIT_S = 5.0
MUTATIONS = NAMESPACE_CALLS | {"write", "fsync", "close", "truncate"}
UNSHARED_KINDS = {"probe", "durable_create", "name", "name_setup", "register_write", "tree_change", "split_change", "union", "chain_write", "watched_write"}
SHARED_KINDS = {"append", "held_append", "held_slot", "lock", "slot_write"}


def list_overlapping(records: list[Record], start: float, end: float, **fields: Any) -> list[Record]:
    return [record for record in records if record["start"] < end and start < record["end"] and all(record[key] == value for key, value in fields.items())]


class FeatureChecks:
    """Methods of `checks.Checker`."""

    def get_idle_share(self: Any, start: float, end: float) -> float | None:
        """The mean idle share of this run's processors between `start` and `end`."""
        samples = [record["idle_share"] for record in list_overlapping(self.records["processors"], start, end)]
        return round(sum(samples) / len(samples), 2) if samples else None

    def check_time_limits(self: Any) -> None:
        for record in self.history:
            if record["kind"] not in UNSHARED_KINDS | SHARED_KINDS or record.get("is_interrupted"):
                continue
            for name, start, end, outcome in record["calls"]:
                if name not in MUTATIONS:
                    continue
                faults = {fault["fault"] for fault in list_overlapping(self.records["fault"], start, end, site=record["site"])}
                # A silent holder can block a file for a lease after its fault has ended.
                margin_s = HOLDER_DELAY_LIMIT_S if record["kind"] in SHARED_KINDS else 0
                mount_faults = [fault for fault in list_overlapping(self.records["mount_fault"], start - margin_s, end) if get_site(fault["mount"]) == record["site"]]
                if any(fault["mount"] == record["mount"] and fault["end"] + 1 > start for fault in mount_faults if fault["fault"] != "cut_mount_link"):
                    continue
                if faults <= ONE_NODE_FAULTS and all(fault["fault"] == "cut_mount_link" for fault in mount_faults):
                    rule, limit_s = "failover_time" if faults else "partition_latency", FAILOVER_LIMIT_S
                elif faults <= {"kill_mount", "pause_mount", "pause_mount_long", "cut_mount"}:
                    rule, limit_s = ("holder_delay", HOLDER_DELAY_LIMIT_S) if margin_s else ("lease_delay", LEASE_DELAY_LIMIT_S)
                else:
                    continue
                rule += "_shared_files" if margin_s and rule != "holder_delay" else ""
                evidence = {"faults": sorted(faults), "idle_share": self.get_idle_share(start, end)} if end - start > limit_s else None
                self.check_case(rule, end - start <= limit_s, f"{name} took {end - start:.2f} s and gave {outcome}", evidence, record)
                key = f"longest_s/{rule}/{'+'.join(sorted(faults))}"
                self.notes[key] = max(self.notes[key], round(end - start, 2))
        if "hard" in self.records["run"][0].get("mount_options", ""):
            for record in self.history:
                if record["kind"] in UNSHARED_KINDS and not record.get("is_interrupted"):
                    self.check_case("hard_mount_waits", record["outcome"] not in ("EIO", "ETIMEDOUT"), "a call on a hard mount failed", record)

    def check_visibility(self: Any) -> None:
        """CV2, SL26: only a partition or an outage keeps a write from another site for long. A third site relays around one cut link."""
        partitions = [record for record in self.records["partition"] if len(record["groups"]) > 1 or len(SITES) != 3]
        outages = [record for record in self.records["fault"] if record["fault"] not in ONE_NODE_FAULTS and "mount" not in record["fault"]]
        for (origin, site), reads in self.missing_writes.items():
            for read_start, saved_at in reads:
                if saved_at < read_start and not list_overlapping(partitions + outages, saved_at - RECONNECTION_LIMIT_S, read_start):
                    faults = sorted({record["fault"] for record in list_overlapping(self.records["fault"], saved_at, read_start) if record["site"] in (origin, site)})
                    has_cut = bool(list_overlapping(self.records["partition"], saved_at - RECONNECTION_LIMIT_S, read_start))
                    self.check_case("visibility_time", read_start - saved_at <= VISIBILITY_LIMIT_S, f"{site} missed a write of {origin} after {read_start - saved_at:.1f} s", saved_at, faults, has_cut)
                    key = f"longest_s/visibility/{'cut' if has_cut else 'node_fault' if faults else ''}"
                    self.notes[key] = max(self.notes[key], round(read_start - saved_at, 1))

    def check_jobs(self: Any) -> None:
        jobs = {record["token"]: record for record in self.records["job"]}
        for site, tree in list(self.trees.items())[:1]:
            for token, record in jobs.items():
                if (entry := tree.get(f"jobs/{token}")) and not self.overlaps_mount_fault(record["mount"], record["exit_time"] - 15, record["end"], "kill_mount"):
                    self.check_case("marker_follows_output", entry.get("content", {}).get("state") == "complete", f"a job was renamed without its output at {site}", record, entry)

    def check_status(self: Any) -> None:
        for status in (record for record in self.records["status"] if "verdict" in record):
            start, end = status["start"], status["end"]
            self.check_case("status_time", end - start <= STATUS_LIMIT_S, f"status took {end - start:.1f} s", {"start": start, "idle_share": self.get_idle_share(start, end)})
            self.notes["longest_s/status"] = max(self.notes["longest_s/status"], round(end - start, 1))
            for record in self.records["node_down"]:
                if record["start"] < start and end < record["end"]:
                    is_reported = record["node"] not in status["node_states"] or status["verdict"] != "healthy" and status["node_states"][record["node"]] != "up"
                    self.check_case("status_verdict", is_reported, f"status hides that {record['node']} is down", record, status)
            for record in self.records["no_quorum"]:
                if record["start"] + 3 < start and end < record["end"]:
                    self.check_case("status_verdict", status["verdict"] == "unavailable", "status hides the loss of a quorum", record, status)
        for record in self.records["final_counts"]:
            tree = self.trees.get(record["site"])
            if tree is not None and record["file_count"] is not None:
                directory_count = sum(stat.S_ISDIR(entry["mode"]) for entry in tree.values())
                file_count = len(tree) - directory_count + sum(len(entry.get("names", ())) for entry in tree.values())
                self.check_case("status_counts", (record["file_count"], record["directory_count"]) == (file_count, directory_count), f"the walk found {file_count} files and {directory_count} directories", record)

    def check_missing_data(self: Any) -> None:
        """A file whose data another site lacks must be in the lag of each earlier status, and no earlier sync may cover it."""
        changed_names = {record["name"] for record in self.records["durable_change"]}
        creates = {record["name"]: record for record in self.records["durable_create"] if "saved_at" in record and record["name"] not in changed_names}
        absences = [(name, record) for record in self.records["incomplete"] for name in record.get("names", ())]
        absences += [(record["name"], record) for record in self.records["durable_read"] if record["outcome"] == "ENOENT" and not record.get("is_interrupted")]
        last_absences = {(name, record["site"]): record for name, record in sorted(absences, key=lambda absence: absence[1]["start"]) if name in creates}
        for (name, site), record in last_absences.items():
            create = creates[name]
            if create["site"] == site:
                continue
            for sync in self.records["sync"]:
                if sync["site"] == create["site"] and create["saved_at"] < sync["start"]:
                    self.check_case("sync_covers_data", sync["end"] > record["start"], "a site lacks a file after sync", create, sync, record)
                    break
            for status in self.records["status"]:
                if create["saved_at"] < status["start"] and status["end"] < record["start"]:
                    for lag in status["sites"][create["site"]]["lag"]:
                        if lag["to"] == site and lag["data_seconds"] is not None:
                            is_valid = lag["data_seconds"] + 0.001 >= status["start"] - create["saved_at"] and (lag["data_bytes"] is None or lag["data_bytes"] >= create["size"])
                            self.check_case("lag_covers_data", is_valid, "the lag omits a file that a site lacks", create, {"start": status["start"], **lag}, record)

    def check_site_loss(self: Any) -> None:
        """SL8: each version that a status or a sync has covered, or that a survivor has saved, outlasts the retirement."""
        loss = self.records["site_loss"][0]
        self.check_case("retirement_succeeds", loss["exit_status"] == 0 and self.records["final_sync"][0]["exit_status"] == 0, "retire or sync failed", loss, self.records["final_sync"][0])
        losses = [(status["start"], status["sites"][loss["site"]]["potential_loss"]) for status in self.records["status"]]
        protected_until = max([start - value["seconds"] for start, value in losses if value and value["seconds"] is not None]
                              + [sync["start"] for sync in self.records["sync"] if sync["site"] == loss["site"]])
        self.notes["protected_until_s"] = round(protected_until - self.origin, 1)

        def is_protected(record: Record) -> bool:
            return record["outcome"] == "ok" and (record["site"] != loss["site"] or record["end"] < protected_until)

        changed_names = {record["name"] for record in self.records["durable_change"]}
        for tree_record in self.records["final_tree"]:
            site, tree = tree_record["site"], tree_record["entries"]
            self.check_case("readable_after_sync", not tree_record["errors"], f"errors at {site}", tree_record["errors"][:5])
            self.check_case("identical_trees", tree == self.trees[SITES[0]], f"{site} differs from {SITES[0]}")
            for record in filter(is_protected, self.records["durable_create"]):
                if record["name"] not in changed_names:
                    content = tree.get(f"durable/{record['name']}", {}).get("content", {})
                    self.check_case("protected_file_survives", (content.get("state"), content.get("token")) == ("complete", record["token"]), f"{content} at {site}", record)
            tokens = [entry["content"]["token"] for entry in tree.values() if entry.get("content", {}).get("state") == "complete"]
            for name, records in group_records(list(filter(is_protected, self.records["rewrite"])), "name").items():
                sequence = max((int(token.rsplit(".", 1)[1]) for token in tokens if token.startswith(f"{name}.")), default=0)
                self.check_case("protected_version_survives", sequence >= records[-1]["sequence"], f"the newest whole version of {name} at {site} is {sequence}", records[-1])

    def check_held_slots(self: Any) -> None:
        for (name, slot), records in group_records(self.records["held_slot"], "name", "slot").items():
            for record in records:
                if "read_back" in record:
                    self.check_case("held_slot_saved", record["read_back"] == record["sequence"], "a saved overwrite is missing", record)
                write = record["calls"][0]
                outages = [fault for fault in list_overlapping(self.records["fault"], record["start"] - 1, record["end"], site=record["site"])
                           if fault["fault"] not in ONE_NODE_FAULTS | {"pause_mount", "pause_mount_long", "kill_mount"}]
                # OF5: only a holder that already had an unsaved edit during a silence of a whole lease can be fenced.
                silences = [fault for fault in list_overlapping(self.records["mount_fault"], write[2], record["end"], mount=record["mount"])
                            if fault["end"] - fault["start"] > WRITE_LEASE_S - 3 and write[2] < fault["start"] + 0.1]
                if not outages and not silences and not record.get("is_interrupted"):
                    self.check_case("no_fence_without_lease_expiry", "saved_at" in record, "an overwrite failed although its mount had no unsaved edit during a long silence", record)
            saved = [record["sequence"] for record in records if "saved_at" in record]
            for site, tree in self.trees.items() if saved else ():
                value = int(tree.get(f"held_slots/{name}", {}).get("head", "")[16 * slot:16 * slot + 16] or "0", 16)
                self.check_case("held_slot_saved", value >= saved[-1], f"slot {slot} of {name} is {value} at {site}, expected at least {saved[-1]}")

    def check_followers(self: Any) -> None:
        appends = group_records([record for record in self.records["append"] if "saved_at" in record], "site", "name")
        unsaved_appends = group_records([record for record in self.records["append"] if "saved_at" not in record], "mount", "name")
        for (client, name), records in group_records([record for record in self.records["follow"] if "tokens" in record], "client", "name").items():
            site, tokens = records[0]["site"], []
            final_tokens = self.trees.get(site, {}).get(f"site/{site}/{name}", {}).get("content", {}).get("tokens")
            for record in records:
                tokens = (tokens if record["offset"] else []) + record["tokens"]
                missing = [append for append in appends[site, name] if append["saved_at"] < record["start"] and append["token"] not in tokens]
                if None not in record["tokens"]:
                    self.check_case("follower_is_current", not missing, "a read through an open handle missed a saved append", record, *missing[:2])
                # A reader also sees the unsaved appends of its own mount, which an eviction can move and a failed close discards.
                is_disturbed = any(fault["fault"] not in ONE_NODE_FAULTS for fault in list_overlapping(self.records["fault"], records[0]["start"] - 15, record["end"], site=site))
                if final_tokens is not None and not is_disturbed:
                    # A later kill of that mount loses them too.
                    lost_tokens = {append["token"] for append in unsaved_appends[record["mount"], name]
                                   if self.overlaps_mount_fault(append["mount"], append["start"], append["end"], "kill_mount")} - set(final_tokens)
                    kept_tokens = tokens[:-1] if tokens and tokens[-1] in lost_tokens else tokens
                    self.check_case("follower_reads_prefix", kept_tokens == final_tokens[:len(kept_tokens)], f"{client} read no prefix of {name}", record)

    def check_watched(self: Any) -> None:
        writes = group_records([record for record in self.records["watched_write"] if "saved_at" in record], "mount")
        for read in (record for record in self.records["watched_read"] if "sequence" in record):
            index = bisect.bisect_left(writes[read["writer"]], read["start"], key=lambda write: write["saved_at"])
            if index:
                write = writes[read["writer"]][index - 1]
                # CA6: nobody waits for a mount that is silent for 250 ms.
                # The pages of a killed mount stay readable.
                if not list_overlapping(self.records["mount_fault"], write["start"] - 3, read["end"], mount=read["mount"]) and not self.overlaps_mount_fault(
                        read["mount"], read.get("opened_at", 0), read["end"], "kill_mount"):
                    faults = None if read["sequence"] >= write["sequence"] else list_overlapping(self.records["fault"], write["start"], read["end"], site=read["site"])
                    self.check_case("mapping_is_current", faults is None, f"{read['method']} returned {read['sequence']} after the save of {write['sequence']}", write, read, faults)

    def check_signals(self: Any) -> None:
        for record in (record for record in self.records["killed"] if "names" in record and not record.get("is_interrupted")):
            wait = find_call(record, "wait")
            has_timed_out = wait[2] - wait[1] > 2 or record["exit_status"] != 9 or any(
                fault["fault"] not in ONE_NODE_FAULTS for fault in list_overlapping(self.records["fault"], record["start"], record["end"], site=record["site"])) and record["end"] - record["start"] > 2
            if not has_timed_out and record["site"] in self.trees:
                tree = self.trees[record["site"]]
                self.check_case("no_effect_after_exit", all(f"{record['path']}/{name}" in tree for name in record["names"]) and (record["names"] or f"{record['path']}/0" not in tree), "a call took effect after the exit of its process", record)
        for site, records in group_records(self.records["interrupted_lock"], "site").items():
            holders = sorted((record for record in records if "released_at" in record), key=lambda record: record["acquired_at"])
            for previous, record in itertools.pairwise(holders):
                if not self.may_have_lost_lease(previous, record):
                    self.check_case("interrupted_lock_exclusion", previous["released_at"] <= record["acquired_at"], "two clients held one lock", previous, record)
            for record in records:
                if record["outcome"] == "EINTR" and record["timeout_s"] == 2 and not list_overlapping(self.records["fault"], record["start"] - 20, record["end"], site=site):
                    # A holder whose own unlock is slow misses a time limit, and has not left its lock behind.
                    has_slow_holder = any(min(holder["end"], record["end"]) - max(holder["acquired_at"], record["start"]) > 1 for holder in holders)
                    self.check_case("holder_delay_interrupted_lock" if has_slow_holder else "interrupted_lock_is_free", False, "a lock stayed taken for 2 s without a fault", record)
                elif record["timeout_s"] == 2:
                    self.check_case("interrupted_lock_is_free", True, "")

    def check_databases(self: Any) -> None:
        commits = group_records([record for record in self.records["sqlite"] if "number" in record], "site", "mode")
        for database in self.records["final_database"]:
            self.check_case("sqlite_is_intact", database["integrity"] == "ok", f"{database['owner']}.{database['mode']} at {database['site']}: {database['integrity']}")
            rows = dict(database["rows"])
            for record in commits[database["owner"], database["mode"]]:
                self.check_case("sqlite_keeps_commits", rows.get(record["number"]) == record["token"], f"row {record['number']} is {rows.get(record['number'])} at {database['site']}", record)
        for record in (record for record in self.records["sqlite"] if "error" in record):
            self.notes[f"sqlite: {record['error']}"] += 1
            self.check_case("sqlite_is_intact", "malformed" not in record["error"] and "not a database" not in record["error"], record["error"], record)

    def check_frozen_trees(self: Any) -> None:
        writes = group_records(self.records["chain_write"], "mount")
        freezes = {record["name"]: record for record in self.records["freeze"]}
        first_reads: dict[tuple[str, str | None], Record] = {}
        for read in self.records["frozen_read"]:
            freeze, source = freezes.get(read["name"]), read["source"]
            if freeze is None or read.get("is_interrupted") or freeze.get("is_interrupted"):
                continue
            if freeze["outcome"] == "ok" and read["outcome"] in ("ok", "ENOENT"):
                is_synced = any(sync["site"] == freeze["site"] and freeze["end"] < sync["start"] and sync["end"] < read["start"] for sync in self.records["sync"])
                if is_synced or read["site"] == freeze["site"] and freeze["end"] < read["start"]:
                    self.check_case(f"{source}_exists", read["outcome"] == "ok", f"the {source} is missing", freeze, read)
            if "values" not in read or source == "clone" and (freeze["outcome"] != "ok" or read["start"] < freeze["end"] + 60 * (read["site"] != freeze["site"])):
                continue
            first = first_reads.setdefault((read["name"], read["site"] if source == "snapshot" else None), read)
            self.check_case(f"{source}_is_immutable", first["values"] == read["values"], f"two reads of a {source} differ", first, read)
            for mount, tokens in read["values"].items():
                values = [int(token[0]) if token and token[0] else -1 for token in tokens]
                saved_step = max((write["step"] for write in writes[mount] if write.get("saved_at", math.inf) < freeze["start"]), default=0)
                last_step = max((write["step"] for write in writes[mount] if write["start"] < freeze["end"]), default=0)
                if source != "clone":
                    self.check_case(f"{source}_is_one_instant", values == sorted(values, reverse=True) and values[0] - values[-1] <= 1 and values[-1] >= 0, f"the chain of {mount} is {values}", freeze, read)
                if get_site(mount) == freeze["site"]:
                    is_valid = all(value >= (saved_step + CHAIN_LENGTH - 1 - index) // CHAIN_LENGTH for index, value in enumerate(values))
                    self.check_case(f"{source}_has_earlier_saves", is_valid, f"the chain of {mount} is {values} after step {saved_step}", freeze, read)
                if freeze["outcome"] == "ok" and (source != "snapshot" or read["site"] == freeze["site"]):
                    self.check_case(f"{source}_has_no_later_saves", sum(values) <= last_step, f"the chain of {mount} is {values} at step {last_step}", freeze, read)
        outages = [record for record in self.records["fault"] if record["fault"] not in ONE_NODE_FAULTS and "mount" not in record["fault"]]
        for freeze in freezes.values():
            if not freeze.get("is_interrupted") and all(fault["fault"] in ONE_NODE_FAULTS for fault in list_overlapping(self.records["fault"], freeze["start"], freeze["end"], site=freeze["site"])):
                # A clone and a tag fetch the data that their site lacks.
                if freeze["source"] == "snapshot" or not list_overlapping(self.records["partition"] + outages, freeze["start"] - RECONNECTION_LIMIT_S, freeze["end"]):
                    self.check_case("command_survives_failover", freeze["outcome"] == "ok", f"{freeze['source']} failed at a site with a quorum: {freeze['error']}", freeze)

    def check_filesets(self: Any) -> None:
        appends = self.records["fileset_append"]
        for site, tree in self.trees.items() if appends else ():
            copies = [path for path in tree if path.startswith("one_writer/") and path != "one_writer/log.0"]
            self.check_case("one_writer_has_no_conflict", not copies, f"{copies} at {site}")
            tokens = tree["one_writer/log.0"].get("content", {}).get("tokens", [])
            for record in appends:
                expected = [1] if "saved_at" in record else [0] if (find_call(record, "write") or [0] * 4)[3] in (0, "EROFS") else [0, 1]
                self.check_case("one_writer_keeps_appends", tokens.count(record["token"]) in expected, f"{tokens.count(record['token'])} occurrences at {site}", record)
            removed_names = {record["name"] for record in self.records["quota_unlink"]}
            for record in (record for record in self.records["quota_write"] if "saved_at" in record and record["name"] not in removed_names):
                self.check_case("quota_keeps_accepted_bytes", tree.get(f"quota/{record['name']}", {}).get("size") == record["size"], f"wrong size at {site}", record)
        for record in self.records["quota_write"]:
            self.check_case("quota_keeps_accepted_bytes", not any(call[0] in ("fsync", "close") and call[3] == "EDQUOT" for call in record["calls"]), "a quota failed a save", record)
        for record in (record for record in self.records["final_usage"] if record["site"] in self.trees):
            sizes = [entry["size"] for path, entry in self.trees[record["site"]].items() if path.startswith("quota/")]
            self.check_case("usage_is_exact", (record["bytes"], record["file_count"]) == (sum(sizes), len(sizes)) and sum(sizes) < 1.5 * QUOTA_BYTES, f"the walk found {len(sizes)} files with {sum(sizes)} bytes", record)
