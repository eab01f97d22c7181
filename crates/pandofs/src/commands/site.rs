//! `pandofs site`.

use anyhow::Result;
use clap::Subcommand;

use super::add_site::{AddCommand, ImportCommand};
use super::create_site::CreateCommand;
use super::resume_site::ResumeCommand;
use super::retire::RetireCommand;

/// Create, add, resume or retire a site
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs site add --cluster authority haifa.toml
  pandofs site retire --cluster /etc/pandofs hsinchu")]
pub enum SiteCommand {
    Create(CreateCommand),
    Add(AddCommand),
    Import(ImportCommand),
    Resume(ResumeCommand),
    Retire(RetireCommand),
}

impl SiteCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create(command) => command.run(),
            Self::Add(command) => command.run(),
            Self::Import(command) => command.run(),
            Self::Resume(command) => command.run(),
            Self::Retire(command) => command.run(),
        }
    }
}
