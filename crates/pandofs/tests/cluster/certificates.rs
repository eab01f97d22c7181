//! Certificates are issued, renewed and revoked while the cluster serves calls.

use std::fs;
use std::os::unix::fs::MetadataExt;

use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::get_node_status;
use pandofs_transport::{NodeId, ShardRouter, SiteId};

use crate::harness::{TIMEOUT, TestCluster, assert_outcome, run_pandofs, run_script, wait_until};

const NOBODY: u32 = 65534;

async fn is_answered(router: &ShardRouter, index: u16) -> bool {
    get_node_status(router, NodeId { site: SiteId(0), index }, TIMEOUT).await.is_ok()
}

/// Loads the exported directory `name` with the current ports, which a restart changes if another cluster has taken them.
fn load_export(cluster: &TestCluster, name: &str) -> ClusterDirectory {
    run_script(&cluster.get_directory(), &format!("cp cluster.toml {name}"));
    ClusterDirectory::load(&cluster.get_directory().join(name)).unwrap()
}

fn read_log(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_directory().join(format!("logs/{name}.log"))).unwrap()
}

#[test]
fn a_revocation_closes_connections_and_reaches_a_node_that_was_down() {
    let cluster = TestCluster::start("--sites 1 --shards 1 --mounts 0");
    let directory = cluster.get_directory();
    cluster.run_command("certificate issue --cluster DIR --role administrator alice");
    cluster.run_command("certificate export --cluster DIR --to DIR/alice alice");
    // The nodes read DIR/certificates, so they learn from this copy of the authority only through the network.
    let copy_authority = |name: &str| {
        let script = format!("mkdir {name}; cp -a cluster.toml certificates {name}");
        run_script(&directory, &script);
    };
    cluster.run_command("certificate issue --cluster DIR --role client build-7");
    ["first", "second"].into_iter().for_each(copy_authority);
    cluster.run_command("dev node kill DIR austin-2");

    run_with_router(&load_export(&cluster, "alice"), Identity::Administrator, async |router| {
        assert!(is_answered(&router, 0).await);
        let output = run_pandofs(&directory, "certificate revoke --cluster DIR/first alice");
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains("1 of 3 nodes have not confirmed: austin-2"));
        assert!(!is_answered(&router, 0).await && !is_answered(&router, 1).await);
    })
    .unwrap();
    cluster.run_command("dev node start DIR austin-2");
    wait_until("austin-2 learns the revocation", || directory.join("data/austin-2/revocations.crl").exists());

    // A copy of the authority that missed a revocation does not undo it.
    assert!(cluster.run_command("certificate revoke --cluster DIR/second build-7").contains("All 3 nodes"));
    let certificates = cluster.run_command("certificate list --cluster DIR/second");
    assert_eq!(certificates.matches("revoked").count(), 2, "{certificates}");

    cluster.run_command("dev down DIR");
    cluster.run_command("dev up DIR");
    run_with_router(&load_export(&cluster, "alice"), Identity::Administrator, async |router| {
        for index in 0..3 {
            assert!(!is_answered(&router, index).await);
        }
    })
    .unwrap();
    wait_until("the refusal is logged", || read_log(&cluster, "austin-2").contains("of alice is revoked"));
}

#[test]
fn all_certificates_are_replaced_without_a_restart() {
    let cluster = TestCluster::start("--sites 2 --shards 2 --wan none");
    let mounts = cluster.list_mounts();
    fs::write(mounts[0].join("before"), vec![1; 1 << 20]).unwrap();
    assert!(!cluster.run_command("status --cluster DIR").contains("certificate expires"));
    cluster.run_command("certificate renew --cluster DIR node-munich-1 --days 29");
    assert!(cluster.run_command("status --cluster DIR").contains("certificate expires within 30 days: munich-1"));
    cluster.run_command("certificate renew --cluster DIR --all");
    let certificates = cluster.query_json("certificate list");
    let names = certificates.as_array().unwrap().iter().map(|certificate| certificate["name"].as_str().unwrap());
    cluster.run_command(&format!("certificate revoke --cluster DIR --superseded {}", Vec::from_iter(names).join(" ")));
    fs::write(mounts[1].join("after"), vec![2; 1 << 20]).unwrap();
    assert_eq!(cluster.assert_converged().len(), 2);
    assert!(read_log(&cluster, "mount-munich-0").contains("certificate reloaded"));

    // A damaged file does not replace the working certificate.
    fs::write(cluster.get_directory().join("certificates/node-austin-0.pem"), "truncated").unwrap();
    let directory = ClusterDirectory::load(&cluster.get_directory()).unwrap();
    for _ in 0..3 {
        assert!(
            run_with_router(&directory, Identity::Administrator, async |router| is_answered(&router, 0).await).unwrap()
        );
    }
    // Each of the node's two planes logs a cause once.
    let log = read_log(&cluster, "austin-0");
    let last_warning = log.lines().rfind(|line| line.contains("cannot reload the certificate")).unwrap();
    assert!(log.matches(last_warning.split_once("error=").unwrap().1).count() <= 2, "{log}");
}

#[test]
fn a_new_authority_keeps_the_data_and_shares_no_trust_with_the_old_one() {
    let cluster = TestCluster::start("--sites 1 --shards 1");
    let (directory, file) = (cluster.get_directory(), cluster.list_mounts()[0].join("file"));
    fs::write(&file, vec![1; 1 << 20]).unwrap();
    // The second replacement inherits a cluster id that was itself inherited.
    for _ in 0..2 {
        cluster.run_command("dev down DIR");
        let script = "rm -rf old new
            pandofs certificate export --cluster . --to old administrator
            pandofs certificate replace-authority --cluster old --to new
            rm -r certificates; mv new/certificates .";
        run_script(&directory, script);
        cluster.run_command("dev up DIR");
        assert!(fs::read(&file).unwrap() == vec![1; 1 << 20]);
        let old = load_export(&cluster, "old");
        assert!(!run_with_router(&old, Identity::Administrator, async |router| is_answered(&router, 0).await).unwrap());
    }
    cluster.assert_failure("certificate replace-authority --cluster DIR/old --to DIR", 1, "never overwrites");
}

#[test]
fn an_exported_client_has_only_its_own_key_and_squashes_root() {
    let cluster = TestCluster::start("--sites 1 --shards 1 --mounts 0");
    let directory = cluster.get_directory();
    cluster.run_command("certificate issue --cluster DIR --role client build-7 --days 29");
    cluster.run_command("certificate export --cluster DIR --to DIR/build-7 build-7");
    let listing = run_script(&directory, "cd build-7; find . -type f -printf '%P %m\\n' | sort");
    let expected = "certificates/authority.pem 644\ncertificates/client.key 600\ncertificates/client.pem 644\n";
    assert_eq!(listing, format!("{expected}certificates/revocations.crl 644\ncluster.toml 644\n"));
    let script = "mkdir mnt; pandofs mount --cluster build-7 --site austin --log-file logs/client.log mnt
        trap 'fusermount3 -u mnt' EXIT; touch mnt/file; stat -c %u mnt/file";
    let owner = Some(directory.metadata().unwrap().uid()).filter(|&uid| uid != 0).unwrap_or(NOBODY);
    assert_eq!(run_script(&directory, script).trim(), owner.to_string());
    assert!(read_log(&cluster, "client").contains("the certificate expires soon"));
    assert_outcome(&directory, "certificate list --cluster DIR", 1, "renew them: build-7");

    for (command_line, expected_status, expected_error) in [
        ("issue --cluster DIR --role client build-7", 2, "it is in use"),
        ("issue --cluster DIR --role client authority", 2, "it is in use"),
        ("issue --cluster DIR --role client ../x", 2, "expected up to 64 letters"),
        ("issue --cluster DIR/build-7 --role client x", 2, "authority.key does not exist"),
        ("export --cluster DIR --to DIR/x authority", 2, "no certificate named"),
        ("export --cluster DIR --to DIR/x client build-7", 1, "have the same role"),
        ("export --cluster DIR --to DIR build-7", 1, "holds the key of an authority"),
        ("revoke --cluster DIR administrator", 2, "--superseded"),
    ] {
        cluster.assert_failure(&format!("certificate {command_line}"), expected_status, expected_error);
    }
}
