# What the scripts that test mounts share. Source it from the root of the repository.
export PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"

# Usage: start_cluster CARGO_PROFILE DEV_UP_OPTION...
# Sets $work_directory and $cluster, which are removed on exit. $PANDOFS names a binary to use instead of building one.
start_cluster() {
    if [[ -z ${PANDOFS:-} ]]; then
        cargo build --locked --profile "$1" --package pandofs
        PANDOFS="$(realpath "${CARGO_TARGET_DIR:-target}")/${1/dev/debug}/pandofs"
    fi
    # The paths are short because pjdfstest binds sockets below them, whose paths have at most 107 bytes.
    work_directory=$(mktemp --directory /tmp/pfs.XXXX)
    # Some tests run as other users.
    chmod 755 "$work_directory"
    cluster=$work_directory/c
    trap remove_cluster EXIT
    "$PANDOFS" dev up "$cluster" "${@:2}" >/dev/null
}

remove_cluster() {
    cd /
    if [[ -e $cluster/cluster.json ]]; then "$PANDOFS" dev down "$cluster" >/dev/null; fi
    rm -rf --one-file-system "$work_directory"
}

sync_sites() {
    "$PANDOFS" sync --cluster "$cluster" --timeout 300
}

# Usage: run_check NAME. Runs the function check_NAME, and prints the end of its output if it fails.
run_check() {
    local start=$SECONDS log=$work_directory/$1.log
    # As the condition of an `if`, the function would continue after a failed command.
    (set -x && "check_$1") >"$log" 2>&1 &
    if wait $!; then
        echo "$1: passed in $((SECONDS - start)) s"
    else
        tail --lines=60 "$log"
        echo "$1: FAILED" >&2
        exit 1
    fi
}

# A site survives the crash of one node, so the other checks would not notice it.
check_fsck() {
    "$PANDOFS" status --cluster "$cluster" | grep ^HEALTHY
    sync_sites
    "$PANDOFS" fsck --cluster "$cluster"
}

# Usage: wait_for_jobs PID... Fails if any job has failed.
wait_for_jobs() {
    local pid status=0
    for pid; do wait "$pid" || status=$?; done
    return "$status"
}
