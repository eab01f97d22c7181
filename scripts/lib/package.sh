# What the scripts that build packages share. Source it from the root of the repository, with $program set or empty.
# Sets $program, $version, $target_directory and $work_directory, which is removed on exit.
umask 022
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
[[ -n $program ]] || program=$(scripts/build-portable)
read -r _ version < <("$program" --version)
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

# Usage: install_files ROOT UNIT_DIRECTORY ZSH_DIRECTORY
install_files() {
    local root=$1 unit_directory=$2 zsh_directory=$3 share=$1/usr/share
    install -D "$program" "$root/usr/bin/pandofs"
    # The symbols stay, for backtraces and profiles.
    strip --strip-debug "$root/usr/bin/pandofs"
    install -d "$root/usr/sbin" "$root/etc/pandofs"
    ln -s ../bin/pandofs "$root/usr/sbin/mount.fuse.pandofs"
    install -D -m 644 -t "$root/$unit_directory" packaging/systemd/*
    install -D -m 644 -t "$share/pandofs" crates/monitor/pandofs-alerts.yml
    install -D -m 644 packaging/logrotate "$root/etc/logrotate.d/pandofs"

    "$program" completions bash | install -D -m 644 /dev/stdin "$share/bash-completion/completions/pandofs"
    "$program" completions zsh | install -D -m 644 /dev/stdin "$share/zsh/$zsh_directory/_pandofs"
    "$program" completions fish | install -D -m 644 /dev/stdin "$share/fish/vendor_completions.d/pandofs.fish"
    "$program" manual "$share/man/man1"
    install -d "$share/man/man8"
    ln -s ../man1/pandofs-mount.1.gz "$share/man/man8/mount.fuse.pandofs.8.gz"
    install -D -m 644 -t "$share/doc/pandofs" README.md packaging/debian/copyright
    install -D -m 644 -t "$share/doc/pandofs/docs" docs/*.*
    install -m 644 CHANGELOG.md "$share/doc/pandofs/changelog"
    gzip -9 --no-name "$share"/man/man1/* "$share/doc/pandofs/changelog"
}
