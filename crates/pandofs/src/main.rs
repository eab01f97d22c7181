//! The `pandofs` command: argument parsing and exit status.

mod allocator;
mod arguments;
mod commands;
mod logging;
mod mount_helper;
mod mounted_path;
mod output;
mod progress;
mod resolved_path;
mod tree_path;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use pandofs_cluster_config::ClusterError;
use pandofs_dev::UsageError;

use crate::commands::Command;
use crate::logging::{LogFormat, initialize_logging};

#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

/// How long the allocator keeps freed pages. In a virtual machine, touching a huge page again after its release can stall
/// an event loop for 10 ms (journal/merge-speed.md).
const PAGE_RETENTION_MILLISECONDS: std::ffi::c_long = 10_000;
const USAGE_EXIT_STATUS: u8 = 2;
/// `fuser` warns about each optional call that is left to the kernel.
const SERVICE_LOG_FILTER: &str = "info,fuser=error";

/// A file system that distant sites share as one directory tree
#[derive(Parser)]
#[command(
    name = "pandofs",
    version,
    after_help = "\
Examples:
  pandofs dev up /tmp/demo                      Start five sites on this machine
  echo hello > /tmp/demo/mounts/austin-0/file   Write at one site
  pandofs sync --cluster /tmp/demo              Wait for replication
  cat /tmp/demo/mounts/sydney-0/file            Read at another site
  pandofs dev down /tmp/demo                    Stop, and keep the data

Exit status: 0 for success, 1 for a failure or timeout, 2 for wrong usage.
Logs go to standard error. PANDOFS_LOG sets their level, as in PANDOFS_LOG=debug, and PANDOFS_LOG_FORMAT=json their format."
)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    pandofs_fuse::run_watchdog_if_requested();
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PAGE_RETENTION_MILLISECONDS);
    let arguments = mount_helper::translate_arguments(std::env::args_os().collect());
    let CommandLine { command } = arguments.and_then(CommandLine::try_parse_from).unwrap_or_else(|error| error.exit());
    let log_format = match LogFormat::read_from_environment() {
        Ok(log_format) => log_format,
        Err(error) => return report_error(&error.into(), LogFormat::Text),
    };
    initialize_logging(log_format, if command.is_service() { SERVICE_LOG_FILTER } else { "warn" });
    if let Err(error) = raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
    let result = command.run();
    progress::clear_progress();
    result.map_or_else(|error| report_error(&error, log_format), |()| ExitCode::SUCCESS)
}

fn report_error(error: &anyhow::Error, log_format: LogFormat) -> ExitCode {
    match log_format {
        LogFormat::Text => eprintln!("pandofs: {error:#}"),
        LogFormat::Json => tracing::error!("{error:#}"),
    }
    if is_usage_error(error) { USAGE_EXIT_STATUS.into() } else { ExitCode::FAILURE }
}

/// The usual soft limit of 1,024 is below the connection count of a large cluster.
fn raise_file_limit() -> nix::Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)
}

fn is_usage_error(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(
            ClusterError::UnknownName { .. }
            | ClusterError::Config { .. }
            | ClusterError::InvalidHolder { .. }
            | ClusterError::MissingAuthorityKey { .. },
        ) => true,
        Some(ClusterError::Io { cause, .. }) => {
            matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
        }
        _ => error.is::<UsageError>(),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_command_line_definition_is_consistent() {
        CommandLine::command().debug_assert();
    }

    #[test]
    fn every_command_has_an_example() {
        let mut commands = vec![CommandLine::command()];
        while let Some(command) = commands.pop() {
            let text = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(text.contains("Example"), "the help of `{}` has no example", command.get_name());
            commands.extend(command.get_subcommands().filter(|each| !each.is_hide_set()).cloned());
        }
    }
}
