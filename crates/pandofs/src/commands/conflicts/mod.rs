//! `pandofs conflicts`.

mod entry;
mod list;
mod merge;
mod resolve;

use anyhow::Result;
use clap::Subcommand;

/// Inspect and resolve the results of concurrent changes at different sites
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs conflicts list /mnt/pandofs/project
  pandofs conflicts resolve /mnt/pandofs/project --merge --all")]
pub enum ConflictsCommand {
    List(list::ListCommand),
    Resolve(resolve::ResolveCommand),
}

impl ConflictsCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::List(command) => command.run(),
            Self::Resolve(command) => command.run(),
        }
    }
}
