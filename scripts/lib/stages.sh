# Runs the stages of scripts/test concurrently, and keeps their output apart. Source it from the root of the repository.
stage_directory=$(mktemp --directory)
trap 'rm -rf "$stage_directory"' EXIT
stage_pids=()

# Usage: start_stage NAME COMMAND...
# Runs COMMAND in the background. Prints its output, result and duration when it ends.
start_stage() {
    echo "==== $1: started after $SECONDS s"
    (
        # A background job of a script ignores SIGINT unless it is reset.
        trap - INT
        start=$SECONDS result=passed
        # As the condition of an `if`, a function would continue after a failed command.
        (trap - INT && "${@:2}") >"$stage_directory/$1.log" 2>&1 &
        wait $! || result=FAILED
        printf '==== %s: %s in %d s\n' "$1" $result $((SECONDS - start)) |
            tee --append "$stage_directory/summary" >>"$stage_directory/$1.log"
        flock "$stage_directory" cat "$stage_directory/$1.log"
        [[ $result == passed ]]
    ) &
    stage_pids+=($!)
}

# Waits for all stages that have been started. Fails if any has failed.
wait_for_stages() {
    local pids=("${stage_pids[@]}")
    stage_pids=()
    wait_for_jobs "${pids[@]}"
}

print_stage_summary() {
    echo "Stages, after $SECONDS s in total:"
    cat "$stage_directory/summary"
}
