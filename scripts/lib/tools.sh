# Installs Rust programs that the tests need into the user's cache, and puts them on the PATH.
tools_directory=${XDG_CACHE_HOME:-$HOME/.cache}/pandofs/tools
export PATH="$tools_directory/bin:$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"

# Usage: install_crate NAME@VERSION
install_crate() {
    [[ -x $tools_directory/bin/${1%@*} ]] || cargo install --quiet --locked --debug --root "$tools_directory" "$1"
}
