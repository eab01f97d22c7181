//! `pandofs site retire`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use indicatif::HumanBytes;
use pandofs_admin::{LostFile, RecoveryError, recover_lost_files};
use pandofs_progress::SyncError;
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites, retire_sites};
use pandofs_runtime_host::{Identity, run_with_router};

use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::{escape_path, print_line};

/// Remove sites that are permanently lost. This cannot be undone
///
/// All other sites must be reachable. Writes that reached none of them are lost. Each file whose data was lost falls back
/// to its last complete version, and is printed just before it does. After a failure, run the same command again.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs site retire --cluster /etc/pandofs hsinchu | tee lost-files.txt")]
pub struct RetireCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Sites that were lost together must be retired together
    #[arg(value_name = "SITE", required = true)]
    sites: Vec<String>,
    /// Exit with status 1 if a phase takes longer than this
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    timeout: Duration,
}

impl RetireCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let sites = self.sites.iter().map(|name| cluster.find_site(name)).collect::<Result<Vec<_>, _>>()?;
        let describe_error = |error: SyncError| anyhow!(error.describe_cause(cluster.get_layout()));
        let paths = RefCell::new(BTreeSet::new());
        let log_recovery =
            || tracing::info!(target: "progress", "recovering files; {} have lost data", paths.borrow().len());
        let report = |file: LostFile| {
            paths.borrow_mut().insert(file.path.clone());
            let line = format_lost_file(&file);
            print_line(&line).unwrap_or_else(|error| tracing::warn!(%error, "{line}"));
            log_recovery();
        };
        let lost_and_found = run_with_router(&cluster, Identity::Administrator, async |router| {
            let active_sites = list_active_sites(&router, SITE_QUERY_TIMEOUT).await;
            ensure!(active_sites.iter().any(|site| !sites.contains(site)), "at least one site must remain");
            tracing::info!(target: "progress", "waiting for the remaining sites to agree on the last writes");
            let retirements = retire_sites(&router, &sites, self.timeout).await.map_err(describe_error);
            let retirements = retirements.context("the remaining sites did not agree on the retirement")?;
            log_recovery();
            let result =
                recover_lost_files(&router, &retirements, self.timeout, report).await.map_err(|error| match error {
                    RecoveryError::Replication(error) => describe_error(error),
                    error => error.into(),
                });
            result.context("the sites are retired, but the recovery of files is unfinished; run the command again")
        })??;
        for (path, size) in lost_and_found.unsaved_versions {
            let (path, size) = (escape_path(&path), HumanBytes(size));
            print_line(format!(
                "/{path}: a deleted or overwritten version of {size} is not saved, because a site lacks space"
            ))?;
        }
        for name in lost_and_found.directory_names {
            print_line(format!("/{name}: holds versions that were deleted or overwritten shortly before the loss"))?;
        }
        print_line(format!("Retired {}. Files that lost data: {}.", self.sites.join(", "), paths.borrow().len()))
    }
}

fn format_lost_file(LostFile { path, lost_size, fallback, alternative_paths, handle_path }: &LostFile) -> String {
    let outcome = match fallback {
        Some((size, mtime)) => format!("reverted to {} with mtime @{}", HumanBytes(*size), mtime.seconds),
        None => "now empty".into(),
    };
    let alternatives = alternative_paths.iter().map(|path| format!("; another version is in /{}", escape_path(path)));
    let handles =
        handle_path.iter().map(|path| format!("; a save through an open descriptor creates /{}", escape_path(path)));
    format!(
        "/{}: lost a version of {}; {outcome}{}",
        escape_path(path),
        HumanBytes(*lost_size),
        alternatives.chain(handles).collect::<String>()
    )
}
