//! `pandofs conflicts`.

mod list;
mod merge;
mod resolve;

use anyhow::Result;
use clap::Subcommand;

/// Inspect and resolve the results of concurrent changes at different sites
#[derive(Subcommand)]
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
