# scripts/build-rpm defines the version and the directory with the files.
%global _binary_payload w6.xzdio
%global _build_id_links none
%global __os_install_post %{nil}

Name: pandofs
Version: %{pandofs_version}
Release: 1
Summary: File system that distant sites share as one directory tree
License: Apache-2.0
Requires: fuse3
Requires(pre): shadow-utils

%description
The PandoFS node, the FUSE mount and the administrator commands.

%install
cp -a %{pandofs_files}/. %{buildroot}

%pre
getent passwd pandofs >/dev/null ||
    useradd --system --user-group --home-dir /var/lib/pandofs --shell /sbin/nologin pandofs

# An upgrade restarts nothing: the nodes of a site must restart one at a time.
%post
[ -e /var/lib/pandofs ] || install -d -o pandofs -g pandofs -m 0700 /var/lib/pandofs
[ -e /etc/pandofs/data ] || [ -L /etc/pandofs/data ] || ln -s /var/lib/pandofs /etc/pandofs/data
[ ! -d /run/systemd/system ] || systemctl daemon-reload || true

%preun
[ "$1" != 0 ] || [ ! -d /run/systemd/system ] || systemctl stop 'pandofs-*.service' || true

%postun
[ ! -d /run/systemd/system ] || systemctl daemon-reload || true

%files
%dir /etc/pandofs
%config(noreplace) /etc/logrotate.d/pandofs
/usr/bin/pandofs
/usr/sbin/mount.fuse.pandofs
/usr/lib/systemd/system/*
/usr/share/pandofs
/usr/share/bash-completion/completions/pandofs
/usr/share/fish/vendor_completions.d/pandofs.fish
/usr/share/zsh/site-functions/_pandofs
%doc /usr/share/doc/pandofs
%doc /usr/share/man/man*/*
