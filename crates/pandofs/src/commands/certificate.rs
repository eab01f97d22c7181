//! `pandofs certificate`, except for `revoke`.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use pandofs_cluster_config::{Authority, Certificate, CertificateState, ClusterError, DEFAULT_VALIDITY_DAYS};
use pandofs_transport::Role;
use serde::Serialize;
use time::OffsetDateTime;

use super::revoke::RevokeCommand;
use crate::arguments::ClusterArgument;
use crate::output::{format_table, print_json, print_line};

/// Issue, distribute, renew and revoke certificates, in the cluster directory that `init` created
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs certificate issue --cluster authority --role client build-7
  pandofs certificate export --cluster authority --to out/build-7 build-7
  pandofs certificate revoke --cluster authority build-7")]
pub enum CertificateCommand {
    Issue(IssueCommand),
    Export(ExportCommand),
    Renew(RenewCommand),
    Revoke(RevokeCommand),
    List(ListCommand),
    ReplaceAuthority(ReplaceAuthorityCommand),
}

/// Issue a certificate to a client machine or an administrator
///
/// Nodes get theirs, named node-NAME, from `init`, `node add` and `site add`.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs certificate issue --cluster authority --role client build-7 build-8")]
pub struct IssueCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// What the certificate allows
    #[arg(long)]
    role: IssuedRole,
    /// A new name for each certificate, such as that of its machine or person
    #[arg(value_name = "NAME", required = true)]
    holders: Vec<String>,
    #[command(flatten)]
    validity: ValidityArgument,
}

#[derive(Clone, Copy, ValueEnum)]
enum IssuedRole {
    /// Mount, with root squashed
    Client,
    /// Mount, with root trusted
    ClientRootTrusted,
    /// Run the commands that inspect and change the cluster
    Administrator,
}

#[derive(Args)]
struct ValidityArgument {
    /// The days until the certificate expires
    #[arg(long = "days", value_name = "N", default_value_t = DEFAULT_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    day_count: u16,
}

/// Create or update the cluster directory of one machine
///
/// It gets the cluster file, the authority's certificate, the revocation list, and each named certificate with its key.
/// Copy it to /etc/pandofs on that machine.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs certificate export --cluster authority --to out/austin-0 node-austin-0
  pandofs certificate export --cluster authority --to /etc/pandofs administrator client")]
pub struct ExportCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The directory to write
    #[arg(long = "to", value_name = "DIR")]
    output_directory: PathBuf,
    /// Names from `certificate list`, at most one for each role
    #[arg(value_name = "NAME", required = true)]
    holders: Vec<String>,
}

/// Replace keys and certificates by new ones
///
/// Export and copy each of them afterwards. Running nodes and mounts reload them by themselves. The previous certificates
/// stay valid until they expire or are revoked.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs certificate renew --cluster authority node-austin-0
  pandofs certificate renew --cluster authority --all")]
pub struct RenewCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Names from `certificate list`
    #[arg(value_name = "NAME", required_unless_present = "all")]
    holders: Vec<String>,
    /// Renew every certificate that is not revoked
    #[arg(long, conflicts_with = "holders")]
    all: bool,
    #[command(flatten)]
    validity: ValidityArgument,
}

/// List all certificates, and exit with status 1 if a current one expires within 30 days
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs certificate list --cluster authority")]
pub struct ListCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print one JSON value
    #[arg(long)]
    json: bool,
}

/// Create a new authority for an existing cluster, after the key of the old one was leaked or lost
///
/// It needs no key, and changes only the new directory. The two authorities do not trust each other, so stop all nodes
/// and mounts before you install the new certificates. The nodes keep their data.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs certificate replace-authority --cluster authority --to new-authority")]
pub struct ReplaceAuthorityCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The directory to create, like that of `init`
    #[arg(long = "to", value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(Serialize)]
struct CertificateReport {
    name: String,
    role: &'static str,
    state: &'static str,
    /// The date in UTC.
    expires: String,
    serial: String,
}

impl CertificateCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Issue(command) => command.run(),
            Self::Export(command) => command.run(),
            Self::Renew(command) => command.run(),
            Self::Revoke(command) => command.run(),
            Self::List(command) => command.run(),
            Self::ReplaceAuthority(command) => command.run(),
        }
    }
}

impl IssueCommand {
    fn run(self) -> Result<()> {
        let role = match self.role {
            IssuedRole::Client => Role::Client { is_root_trusted: false },
            IssuedRole::ClientRootTrusted => Role::Client { is_root_trusted: true },
            IssuedRole::Administrator => Role::Administrator,
        };
        let cluster = self.cluster.load_exclusive()?;
        let authority = Authority::load(&cluster)?;
        print_issued(
            self.holders.iter().map(|holder| authority.issue_certificate(holder, role, self.validity.day_count)),
        )
    }
}

impl ExportCommand {
    fn run(self) -> Result<()> {
        Authority::load(&self.cluster.load_exclusive()?)?.export_directory(&self.holders, &self.output_directory)?;
        print_line(format_args!("Exported {} to {:?}.", self.holders.join(", "), self.output_directory))
    }
}

impl RenewCommand {
    fn run(mut self) -> Result<()> {
        let cluster = self.cluster.load_exclusive()?;
        let authority = Authority::load(&cluster)?;
        if self.all {
            self.holders.extend(list_current(&authority.list_certificates()?).map(|each| each.holder.clone()));
        }
        print_issued(self.holders.iter().map(|holder| authority.renew_certificate(holder, self.validity.day_count)))
    }
}

impl ListCommand {
    fn run(self) -> Result<()> {
        let certificates = Authority::load(&self.cluster.load_exclusive()?)?.list_certificates()?;
        let reports = certificates.iter().map(|(certificate, state)| create_report(certificate, *state));
        if self.json {
            print_json(&Vec::from_iter(reports))?;
        } else {
            let rows = reports.map(|each| [each.name, each.role.into(), each.state.into(), each.expires, each.serial]);
            print_line(format_table(["NAME", "ROLE", "STATE", "EXPIRES", "SERIAL"], rows))?;
        }
        let expiring = list_current(&certificates).filter(|each| each.is_expiring(SystemTime::now()));
        let names = Vec::from_iter(expiring.map(|each| each.holder.as_str()));
        ensure!(names.is_empty(), "these certificates have expired or expire soon; renew them: {}", names.join(" "));
        Ok(())
    }
}

impl ReplaceAuthorityCommand {
    fn run(self) -> Result<()> {
        self.cluster.load()?.replace_authority(&self.output_directory)?;
        print_line(format_args!(
            "Created {:?}. Each machine accepts the old authority until it restarts with an export of the new one.",
            self.output_directory
        ))
    }
}

fn list_current(certificates: &[(Certificate, CertificateState)]) -> impl Iterator<Item = &Certificate> {
    certificates.iter().filter(|(_, state)| *state == CertificateState::Current).map(|(certificate, _)| certificate)
}

fn create_report(certificate: &Certificate, state: CertificateState) -> CertificateReport {
    CertificateReport {
        name: certificate.holder.clone(),
        role: match certificate.role {
            Role::Node(_) => "node",
            Role::Client { is_root_trusted: false } => "client",
            Role::Client { is_root_trusted: true } => "client-root-trusted",
            Role::Administrator => "administrator",
        },
        state: match state {
            CertificateState::Current => "current",
            CertificateState::Superseded => "superseded",
            CertificateState::Revoked => "revoked",
        },
        expires: OffsetDateTime::from(certificate.expires_at).date().to_string(),
        serial: certificate.serial.to_string(),
    }
}

/// Stops at the first error.
fn print_issued(certificates: impl Iterator<Item = Result<Certificate, ClusterError>>) -> Result<()> {
    for certificate in certificates {
        let CertificateReport { name, expires, .. } = create_report(&certificate?, CertificateState::Current);
        print_line(format_args!("Issued {name}, valid until {expires}."))?;
    }
    print_line("Run `pandofs certificate export` for each machine, and copy the result to its /etc/pandofs.")
}
