//! One module per command.

mod accept_loss;
mod add_site;
mod bench;
mod bench_costs;
mod bench_report;
mod certificate;
mod clone;
mod conflicts;
mod create_site;
mod dev;
mod documentation;
mod fileset;
mod fsck;
mod incomplete;
mod init;
mod monitor;
mod mount;
mod node;
mod ok_to_stop;
mod restore;
mod resume_site;
mod retire;
mod revoke;
mod server;
mod site;
mod snapshot;
mod status;
mod sync;
mod tag;
mod user_snapshots;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    #[command(subcommand)]
    Dev(dev::DevCommand),
    Init(init::InitCommand),
    Server(server::ServerCommand),
    Mount(mount::MountCommand),
    Sync(sync::SyncCommand),
    Clone(clone::CloneCommand),
    Status(status::StatusCommand),
    Monitor(monitor::MonitorCommand),
    #[command(subcommand)]
    Conflicts(conflicts::ConflictsCommand),
    #[command(subcommand)]
    Incomplete(incomplete::IncompleteCommand),
    #[command(subcommand)]
    Snapshot(snapshot::SnapshotCommand),
    #[command(subcommand)]
    Tag(tag::TagCommand),
    #[command(subcommand)]
    Fileset(fileset::FilesetCommand),
    Usage(fileset::UsageCommand),
    #[command(subcommand)]
    Node(node::NodeCommand),
    #[command(subcommand)]
    Site(site::SiteCommand),
    #[command(subcommand)]
    Certificate(certificate::CertificateCommand),
    #[command(subcommand)]
    Restore(restore::RestoreCommand),
    Fsck(fsck::FsckCommand),
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    Completions(documentation::CompletionsCommand),
    Manual(documentation::ManualCommand),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Dev(command) => command.run(),
            Self::Init(command) => command.run(),
            Self::Server(command) => command.run(),
            Self::Mount(command) => command.run(),
            Self::Sync(command) => command.run(),
            Self::Clone(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Monitor(command) => command.run(),
            Self::Conflicts(command) => command.run(),
            Self::Incomplete(command) => command.run(),
            Self::Snapshot(command) => command.run(),
            Self::Tag(command) => command.run(),
            Self::Fileset(command) => command.run(),
            Self::Usage(command) => command.run(),
            Self::Node(command) => command.run(),
            Self::Site(command) => command.run(),
            Self::Certificate(command) => command.run(),
            Self::Restore(command) => command.run(),
            Self::Fsck(command) => command.run(),
            Self::Bench(command) => command.run(),
            Self::Completions(command) => command.run(),
            Self::Manual(command) => command.run(),
        }
    }

    /// Whether the command runs until it is stopped, and so logs more by default.
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Server(_) | Self::Mount(_) | Self::Monitor(_) | Self::Dev(dev::DevCommand::Wan { .. }))
    }
}
