//! `pandofs site`.

use anyhow::Result;
use clap::Subcommand;

use super::retire::RetireCommand;

/// Change the set of sites
#[derive(Subcommand)]
pub enum SiteCommand {
    Retire(RetireCommand),
}

impl SiteCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Retire(command) => command.run(),
        }
    }
}
