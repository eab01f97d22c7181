//! `pandofs monitor` as a browser and Prometheus see it, the logs, and the progress line.

use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::{env, fs};

use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{TestCluster, assert_outcome, create_shell, generate_bytes, read_output, run_script, wait_until};

const HOSTILE_NAME: &[u8] = b"<img src=x onerror=document.body.remove()>\"} 1\nforged{\x1b[2J\xff";
const ESCAPED_SUFFIX: &str = r#""} 1\nforged{\u{1b}[2J\xff"#;
const PASSWORD: &str = "0123456789abcdef";

/// Says that `subject` is skipped if `program` is missing. The test runner does not capture that message.
pub fn is_installed(program: &str, subject: &str) -> bool {
    let is_installed = env::split_paths(&env::var_os("PATH").unwrap()).any(|path| path.join(program).is_file());
    if !is_installed {
        assert!(env::var_os("PANDOFS_FORBID_SKIPS").is_none(), "{program} is not installed");
        io::stderr()
            .write_all(format!("SKIPPED: the test of {subject}, because {program} is not installed\n").as_bytes())
            .unwrap();
    }
    is_installed
}

/// A process that listens on a free loopback port, and is killed when this is dropped.
struct HttpServer {
    process: Child,
    address: String,
    log_path: PathBuf,
}

impl HttpServer {
    /// `marker` precedes the address in the log.
    fn start(directory: &Path, command_line: &str, marker: &str) -> Self {
        let log_path = directory.join(command_line.split(' ').next().unwrap()).with_extension("log");
        let mut command = create_shell(directory, &format!("exec {command_line}"));
        command.env("PANDOFS_LOG_FORMAT", "json").stderr(fs::File::create(&log_path).unwrap());
        let mut server = Self { process: command.spawn().unwrap(), address: String::new(), log_path };
        wait_until("the server listens", || {
            let log = fs::read_to_string(&server.log_path).unwrap();
            assert_eq!(server.process.try_wait().unwrap(), None, "{log}");
            let address = log.split_once(marker).and_then(|(_, rest)| rest.split_once(['/', '\n']));
            address.map(|(address, _)| server.address = address.into()).is_some()
        });
        server
    }

    /// Returns the status code and the body.
    fn fetch_path(&self, path: &str) -> (u16, String) {
        let (mut stream, mut response) = (TcpStream::connect(&self.address).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

fn start_monitor(cluster: &TestCluster, options: &str) -> HttpServer {
    let command_line = format!("pandofs monitor --cluster . --listen 127.0.0.1:0 --interval 1 {options}");
    HttpServer::start(&cluster.get_directory(), &command_line, r#""url":"http://"#)
}

fn sum_series(metrics: &str, prefix: &str) -> f64 {
    let lines = metrics.lines().filter(|line| line.starts_with(prefix));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

/// The DOM after the page's scripts have run.
pub fn render_page(address: &str, virtual_milliseconds: u32) -> String {
    let (profile, mut chromium) = (TempDir::new().unwrap(), Command::new("chromium"));
    chromium.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
    chromium.args(["--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage"]);
    chromium.args(nix::unistd::geteuid().is_root().then_some("--no-sandbox"));
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    chromium.args([
        &format!("--virtual-time-budget={virtual_milliseconds}"),
        "--dump-dom",
        &format!("http://{address}/"),
    ]);
    read_output(chromium)
}

#[test]
fn a_partition_and_a_hostile_file_name_are_shown_as_text() {
    let cluster = TestCluster::start("--sites 2 --wan none");
    let (mounts, monitor) = (cluster.list_mounts(), start_monitor(&cluster, ""));
    cluster.run_command("dev partition DIR munich");
    for (seed, mount) in (0..).zip(&mounts) {
        fs::write(mount.join(OsStr::from_bytes(HOSTILE_NAME)), generate_bytes(seed, 1 << 20)).unwrap();
    }
    cluster.run_command("dev heal DIR");
    cluster.sync_sites();
    cluster.run_command("dev partition DIR munich");
    fs::write(mounts[0].join("unreplicated"), generate_bytes(2, 1 << 20)).unwrap();
    cluster.run_command("dev node kill DIR munich-2");

    let mut metrics = String::new();
    wait_until("the metrics show the faults and the conflict", || {
        metrics = monitor.fetch_path("/metrics").1;
        let expected_sums = [
            ("pandofs_verdict ", 1.0),
            ("pandofs_link_silent{", 2.0),
            ("pandofs_node_up{", 5.0),
            (r#"pandofs_degraded_shards{site="munich"}"#, 13.0),
            (r#"pandofs_conflicts{site="austin",kind="name_clash"}"#, 1.0),
        ];
        expected_sums.iter().all(|&(prefix, expected)| sum_series(&metrics, prefix) == expected)
    });
    assert!(sum_series(&metrics, r#"pandofs_potential_loss_bytes{site="austin"}"#) >= 1048576.0, "{metrics}");
    assert!(sum_series(&metrics, r#"pandofs_data_written_bytes_total{site="austin""#) >= 6.0 * 1048576.0, "{metrics}");
    assert!(sum_series(&metrics, r#"pandofs_call_duration_seconds_count{site="austin""#) >= 2.0, "{metrics}");
    assert_eq!(metrics.matches("\npandofs_certificate_expiry_timestamp_seconds{").count(), 5, "{metrics}");
    assert!(!metrics.contains("forged"), "{metrics}");

    let terminal_text = cluster.run_command("conflicts list --cluster DIR --site austin");
    assert!(terminal_text.contains(ESCAPED_SUFFIX) && !terminal_text.contains('\x1b'), "{terminal_text}");
    for line in fs::read_to_string(&monitor.log_path).unwrap().lines() {
        assert!(serde_json::from_str::<Value>(line).is_ok_and(|event| event["message"].is_string()), "{line}");
    }

    if is_installed("chromium", "the web page") {
        let page = render_page(&monitor.address, 1500);
        for expected in [
            "<title>PandoFS: degraded</title>",
            "cut off from every other site",
            r#"<g class="link unavailable">"#,
            "munich-2: unreachable",
            &format!("<code>/&lt;img src=x onerror=document.body.remove()&gt;{ESCAPED_SUFFIX}.conflict-austin-"),
        ] {
            assert!(page.contains(expected), "{expected} is not in\n{page}");
        }
        assert_eq!(page.matches(r#"<path class="series" d="M"#).count(), 4 * 2, "{page}");
        assert!(!page.contains("<img") && !page.contains("NaN"), "{page}");
    }

    // `script` provides a terminal.
    let command_line = "TERM=xterm script -qc 'stty cols 100 rows 24; pandofs sync --cluster . --timeout 4' /dev/null";
    let terminal_text = run_script(&cluster.get_directory(), command_line);
    assert!(
        terminal_text.contains("waiting for every site") || terminal_text.contains("behind austin"),
        "{terminal_text}"
    );
}

#[test]
fn a_disk_that_fails_its_writes_degrades_the_verdict() {
    let cluster = TestCluster::start("--sites 1");
    let monitor = start_monitor(&cluster, "");
    let data_directory = &cluster.load_summary().sites[0].nodes[0].data_directory;
    fs::rename(data_directory.join("chunks"), data_directory.join("unplugged")).unwrap();
    fs::write(cluster.list_mounts()[0].join("file"), generate_bytes(0, 100_000)).unwrap();
    wait_until("the metrics show the disk", || {
        let metrics = monitor.fetch_path("/metrics").1;
        sum_series(&metrics, "pandofs_disk_failing{") == 1.0 && sum_series(&metrics, "pandofs_disk_errors_total{") > 0.0
    });
    let text = cluster.run_command("status --cluster DIR");
    assert!(text.starts_with("DEGRADED") && text.contains("disk failing: austin-0; file data of austin-0: "), "{text}");
    cluster.assert_failure("node ok-to-stop --cluster DIR austin-1 --timeout 1", 1, "the disk of austin-0 is failing");
}

#[test]
fn prometheus_scrapes_the_monitor_with_its_password() {
    let cluster = TestCluster::start("--sites 1 --mounts 0");
    let directory = cluster.get_directory();
    fs::write(directory.join("password"), format!("{PASSWORD}\r\n")).unwrap();
    let monitor = start_monitor(&cluster, "--password-file password");
    assert_eq!(["/", "/metrics", "/state.json", "/missing"].map(|path| monitor.fetch_path(path).0), [401; 4]);
    if !is_installed("prometheus", "a scrape") {
        return;
    }
    let config = serde_json::json!({"scrape_configs": [{
        "job_name": "pandofs",
        "scrape_interval": "1s",
        "basic_auth": {"username": "prometheus", "password": PASSWORD},
        "static_configs": [{"targets": [monitor.address]}],
    }]});
    fs::write(directory.join("prometheus.yml"), config.to_string()).unwrap();
    let command_line =
        "prometheus --config.file=prometheus.yml --storage.tsdb.path=tsdb --web.listen-address=127.0.0.1:0";
    let prometheus = HttpServer::start(&directory, command_line, r#"msg="Listening on" address="#);
    wait_until("Prometheus counts three nodes", || {
        let reply = serde_json::from_str(&prometheus.fetch_path("/api/v1/query?query=sum(pandofs_node_up)").1);
        reply.is_ok_and(|reply: Value| reply["data"]["result"][0]["value"][1] == "3")
    });
}

#[test]
fn the_alert_rules_pass_their_tests() {
    if is_installed("promtool", "the alert rules") {
        let script = "promtool check rules pandofs-alerts.yml; promtool test rules tests/alerts.yml";
        run_script(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../monitor"), script);
    }
}

#[test]
fn wrong_settings_are_refused_before_anything_listens() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("short"), "secret\n").unwrap();
    for (options, expected_error) in [
        ("--listen 0.0.0.0:0", "0.0.0.0 is not a loopback address, so a password is required"),
        ("--password-file DIR/short", "the password has 6 characters; expected at least 16"),
        ("--password-file DIR/missing", "cannot read --password-file"),
    ] {
        assert_outcome(directory.path(), &format!("monitor --cluster DIR {options}"), 2, expected_error);
    }
    let run_status = |format| {
        run_script(
            directory.path(),
            &format!("PANDOFS_LOG_FORMAT={format} pandofs status --cluster . 2>&1 || test $? = 2"),
        )
    };
    assert!(run_status("xml").contains("expected text or json"));
    assert_eq!(serde_json::from_str::<Value>(&run_status("JSON")).unwrap()["level"], "ERROR");
}
