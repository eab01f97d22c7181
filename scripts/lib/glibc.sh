# Usage: get_glibc_version PROGRAM. Prints the oldest glibc on which PROGRAM starts.
get_glibc_version() {
    readelf --version-info "$1" | grep -oP 'GLIBC_\K[0-9.]+' | sort --version-sort | tail -1
}
