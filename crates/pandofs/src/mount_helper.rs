//! The program as `mount.fuse.pandofs`, which mount(8) runs for an fstab entry. It translates its arguments, which
//! mount(8) defines under "External helpers", into those of `pandofs mount`.

use std::ffi::OsString;
use std::path::Path;

use clap::Parser;
use clap::error::{Error, ErrorKind};

const PROGRAM_NAME: &str = "mount.fuse.pandofs";
const DEFAULT_CLUSTER_OPTION: &str = "--cluster=/etc/pandofs";
const ROOT_LOG_OPTION: &str = "--log-file=/var/log/pandofs-mount.log";
/// A shorter timeout would fail calls during an election.
const MIN_TIMEOUT_SECONDS: u64 = 3;
/// Refused even with `-s`, because a purge by access time would then delete files that are in use.
const ACCESS_TIME_OPTIONS: &[&str] = &["atime", "diratime", "relatime", "strictatime"];
/// Defaults, options that mount(8) interprets itself, and those that hold for every mount.
const IGNORED_OPTIONS: &[&str] = &[
    "_netdev",
    "async",
    "auto",
    "defaults",
    "exec",
    "group",
    "noatime",
    "noauto",
    "nodev",
    "nodiratime",
    "nofail",
    "nosuid",
    "nouser",
    "owner",
    "rw",
    "user",
    "users",
];

/// Mount PandoFS for mount(8), and return once the mount works
#[derive(Parser)]
#[command(name = PROGRAM_NAME, after_help = "\
Example, for /etc/fstab:
  pandofs:austin  /mnt/pandofs  fuse.pandofs  _netdev,nofail  0  0")]
struct HelperArguments {
    /// pandofs:SITE
    source: String,
    #[arg(value_name = "MOUNTPOINT")]
    mount_point: OsString,
    /// cluster=DIR [default: /etc/pandofs], log_file=FILE, hard, timeout=SECONDS, squash_root, no_cache, inode32, write_order=SCOPE, ro or noexec
    #[arg(short, value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options
    #[arg(short = 's')]
    is_sloppy: bool,
    #[arg(short = 'n', hide = true)]
    _skips_mtab: bool,
    #[arg(short = 'v', hide = true)]
    _is_verbose: bool,
    #[arg(short = 't', hide = true)]
    _file_system_type: Option<String>,
}

/// Returns `arguments` unchanged unless the first one names the helper.
pub fn translate_arguments(arguments: Vec<OsString>) -> Result<Vec<OsString>, Error> {
    if !arguments.first().is_some_and(|program| Path::new(program).ends_with(PROGRAM_NAME)) {
        return Ok(arguments);
    }
    let helper = HelperArguments::try_parse_from(arguments)?;
    let refuse = |message: String| Error::raw(ErrorKind::InvalidValue, format!("{PROGRAM_NAME}: {message}\n"));
    // The mount table shows this form, by which `mount -a` and `umount` recognise the entry.
    let site = helper.source.strip_prefix("pandofs:");
    let site = site.ok_or_else(|| refuse(format!("the source is {:?}; expected pandofs:SITE", helper.source)))?;
    // A later option overrides an earlier one.
    let mut options = vec![format!("--site={site}"), DEFAULT_CLUSTER_OPTION.into()];
    options.extend(nix::unistd::geteuid().is_root().then(|| ROOT_LOG_OPTION.into()));
    for option in &helper.options {
        options.extend(translate_option(option, helper.is_sloppy).map_err(refuse)?);
    }
    let words = ["pandofs".into(), "mount".into()].into_iter().chain(options).chain(["--".into()]);
    Ok(words.map(OsString::from).chain([helper.mount_point]).collect())
}

/// Returns the argument of `pandofs mount` for an fstab option, or `None` if it needs none.
pub fn translate_option(option: &str, is_sloppy: bool) -> Result<Option<String>, String> {
    Ok(Some(match option.split_once('=').unwrap_or((option, "")) {
        ("cluster", path) => format!("--cluster={path}"),
        ("log_file", path) => format!("--log-file={path}"),
        ("hard", "") => "--hard".into(),
        ("timeout", seconds) => format!("--timeout={}", parse_timeout_seconds(seconds)?),
        ("squash_root", "") => "--squash-root".into(),
        ("no_cache", "") => "--no-cache".into(),
        ("inode32", "") => "--inode32".into(),
        ("write_order", scope) => format!("--write-order={scope}"),
        ("ro", "") => "--read-only".into(),
        ("noexec", "") => "--no-exec".into(),
        (name, _) if ACCESS_TIME_OPTIONS.contains(&name) => {
            let cause = "PandoFS keeps no atime, so reading a file never changes its access time";
            return Err(format!("the option {option:?} is not supported: {cause}; use noatime"));
        }
        (name, _) if IGNORED_OPTIONS.contains(&name) || name.starts_with("x-") || is_sloppy => return Ok(None),
        _ => {
            let expected = "cluster=DIR, log_file=FILE, hard, timeout=SECONDS, squash_root, no_cache, inode32, write_order=SCOPE, ro or noexec";
            return Err(format!("the option {option:?} is not supported; expected {expected}"));
        }
    }))
}

pub fn parse_timeout_seconds(text: &str) -> Result<u64, String> {
    text.parse().ok().filter(|seconds| *seconds >= MIN_TIMEOUT_SECONDS).ok_or_else(|| {
        format!("the timeout is {text:?}; expected a whole number of seconds, at least {MIN_TIMEOUT_SECONDS}")
    })
}
