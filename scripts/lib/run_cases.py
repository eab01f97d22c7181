"""Runs the scripts of tests/cases in parallel, each in its own network namespace. scripts/test-cases calls it."""

import argparse
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

CASE_DIRECTORY = Path(__file__).resolve().parents[2] / "tests" / "cases"
SKIP_STATUS = 2
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


class CaseResult(NamedTuple):
    name: str
    status: int
    output: str
    seconds: float


def list_cases() -> list[str]:
    """A case is an executable script. The other scripts are modules that cases import."""
    return sorted(path.stem for path in CASE_DIRECTORY.glob("*.py") if path.stat().st_mode & 0o100)


def check_names(names: Collection[str], source: str) -> None:
    if unknown_names := sorted(set(names) - set(list_cases())):
        sys.exit(f"{source}: tests/cases has no executable script for {', '.join(unknown_names)}")


def read_case_list(file_name: str) -> set[str]:
    lines = (CASE_DIRECTORY / file_name).read_text().splitlines()
    names = {line.partition("#")[0].strip() for line in lines} - {""}
    check_names(names, file_name)
    return names


def find_skip_reason() -> str | None:
    if os.geteuid() != 0:
        return "a network namespace needs root"
    process = subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True, text=True, check=False)
    return f"cannot create a network namespace: {process.stderr.strip()}" if process.returncode else None


def run_case(name: str, skip_reason: str | None) -> CaseResult:
    if skip_reason is not None:
        return CaseResult(name, SKIP_STATUS, f"SKIP {name}: {skip_reason}", 0)
    start = time.monotonic()
    process = subprocess.run(
        [*NAMESPACE_COMMAND, sys.executable, CASE_DIRECTORY / f"{name}.py"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    return CaseResult(name, process.returncode, process.stdout.strip(), time.monotonic() - start)


def has_verdict(output: str) -> bool:
    """False if the script has ended in its timeout or in an exception, and so has not checked its outcome."""
    return "Traceback (most recent call last)" not in output and ": no result within " not in output


def classify_result(result: CaseResult, is_expected_failure: bool) -> str:
    """An expected failure that passes is no error, because some bugs do not show in every run."""
    status = result.status
    if status == SKIP_STATUS:
        return "FAILED" if "PANDOFS_FORBID_SKIPS" in os.environ else "skipped"
    if status == 0:
        return "unexpected pass" if is_expected_failure else "passed"
    if is_expected_failure:
        return "expected failure" if has_verdict(result.output) else "expected failure without a verdict"
    return "FAILED"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test-cases", description="Runs the quick cases of tests/cases.")
    parser.add_argument("names", nargs="*", metavar="CASE", help="run only these cases")
    parser.add_argument("--all", action="store_true", help="also run those of extended.txt, and use a release build")
    job_count = max(1, len(os.sched_getaffinity(0)) // 2)
    parser.add_argument("--jobs", type=int, default=job_count, help="cases at a time (default: %(default)s)")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}; expected at least 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    expected_failures = read_case_list("expected-failures.txt")
    extended_cases = read_case_list("extended.txt")
    names = [Path(name).stem for name in arguments.names]
    check_names(names, "CASE")
    names = names or [name for name in list_cases() if arguments.all or name not in extended_cases]
    names.sort(key=lambda name: name not in extended_cases)
    skip_reason = find_skip_reason()

    counts: Counter[str] = Counter()
    executor = ThreadPoolExecutor(arguments.jobs)
    try:
        for future in as_completed([executor.submit(run_case, name, skip_reason) for name in names]):
            result = future.result()
            outcome = classify_result(result, result.name in expected_failures)
            counts[outcome] += 1
            details = result.output if outcome == "FAILED" else result.output.rpartition("\n")[2]
            print(f"{result.name}: {outcome} in {result.seconds:.0f} s", flush=True)
            if outcome != "passed":
                print(f"    {details}", flush=True)
    finally:
        executor.shutdown(cancel_futures=True)
    print(
        f"expected failures: {counts['expected failure']}, and {counts['expected failure without a verdict']} without a verdict;",
        f"unexpected passes: {counts['unexpected pass']}",
    )
    print(f"cases: {counts['passed']} passed, {counts['FAILED']} failed, {counts['skipped']} skipped")
    return 1 if counts["FAILED"] else 0


if __name__ == "__main__":
    sys.exit(main())
