//! `pandofs completions` and `pandofs manual`, which are generated from the definition of the command line.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, CommandFactory};
use clap_complete::Shell;

use crate::CommandLine;
use crate::output::print_line;

/// Print the completion script for a shell
#[derive(Args)]
#[command(after_help = "Example:\n  source <(pandofs completions bash)")]
pub struct CompletionsCommand {
    shell: Shell,
}

/// Write a manual page for each command
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs manual ~/.local/share/man/man1")]
pub struct ManualCommand {
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
}

impl CompletionsCommand {
    pub fn run(self) -> Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut CommandLine::command(), "pandofs", &mut script);
        print_line(String::from_utf8(script)?.trim_end())
    }
}

impl ManualCommand {
    pub fn run(self) -> Result<()> {
        let directory = &self.output_directory;
        fs::create_dir_all(directory)
            .and_then(|()| clap_mangen::generate_to(CommandLine::command(), directory))
            .with_context(|| format!("cannot write to {directory:?}"))
    }
}
