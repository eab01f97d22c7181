//! The cluster file and the cluster directory.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use pandofs_cluster_config::{
    Authority, ClusterConfig, ClusterDirectory, ClusterError, DEFAULT_DATA_SHARD_COUNT, RevocationList,
};
use pandofs_transport::{Layout, Role, SiteId};

const SAMPLE: &str = include_str!("sample.toml");

#[test]
fn sample_is_parsed_however_it_was_saved() {
    let config = ClusterConfig::parse(SAMPLE).unwrap();
    assert_eq!(config.to_layout(), Layout::create_uniform(&["austin"], 3, DEFAULT_DATA_SHARD_COUNT));
    assert_eq!((config.tuning.write_buffer_mib, config.tuning.dead_node_seconds), (512, 300));
    for text in [config.to_toml(), SAMPLE.replace('\n', " \r\n"), format!("\u{feff}{SAMPLE}")] {
        assert_eq!(ClusterConfig::parse(&text).as_ref(), Ok(&config));
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let last_node = &SAMPLE[SAMPLE.rfind("[[sites.nodes]]").unwrap()..];
    let cases = [
        ("format_version = 1", "format_version = 2\nnew_key = 1", "line 1: format_version is 2"),
        ("format_version = 1", "", "line 1: missing field `format_version`"),
        ("\n\n[tuning]", "\ndata_shard_count = 0\n[tuning]", "line 2: data_shard_count is 0; expected 1 to 4096"),
        ("\n\n[tuning]", "\nevent_loop_count = 14\n[tuning]", "line 2: event_loop_count is 14; expected 1 to 13"),
        ("write_buffer_mib", "buffer_size", "line 4: unknown field `buffer_size`"),
        ("512", "0", "line 4: tuning.write_buffer_mib is 0"),
        ("\"austin\"", "\"Austin\"", "line 7: site name \"Austin\" may contain only a-z and 0-9"),
        ("\"austin\"", "\"\"", "line 7: the length of the site name is 0"),
        ("\"austin\"", "austin", "line 7: "),
        (last_node, "", "line 7: the number of nodes of site \"austin\" is 2; expected 3"),
        (":7000", "", "line 8: address \"gateway.austin.example\" is not HOST:PORT"),
        ("192.0.2.10:7100", "0.0.0.0:7100", "line 12: address \"0.0.0.0:7100\" is a wildcard"),
        (
            " 512",
            "\u{a0}512",
            r#"line 4: string values must be quoted, expected literal string, in "write_buffer_mib =\u{a0}512""#,
        ),
        ("austin-1", "austin-0", "line 17: duplicate node name \"austin-0\""),
        ("austin-1", "../x", "line 17: node name \"../x\""),
        ("10:7101", "10:7100", "line 13: duplicate address \"192.0.2.10:7100\""),
        ("\"/var/lib/pandofs\"", "\"\"", "line 14: data_directory is empty"),
    ];
    for (old, new, expected) in cases {
        let message = ClusterConfig::parse(&SAMPLE.replace(old, new)).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message:?} does not start with {expected:?}");
    }
}

#[test]
fn racks_are_given_for_all_nodes_of_a_site_or_none() {
    let parse = |racks: [&str; 3]| {
        let add_rack = |text: String, (index, rack): (usize, &str)| {
            let name = format!("name = \"austin-{index}\"");
            if rack.is_empty() { text } else { text.replace(&name, &format!("{name}\nrack = {rack:?}")) }
        };
        ClusterConfig::parse(&racks.into_iter().enumerate().fold(SAMPLE.to_owned(), add_rack))
    };
    assert_eq!(parse(["A1", "a2", "b"]).unwrap().sites[0].nodes[0].get_rack().unwrap(), "a1");
    for (racks, expected) in [
        (["a", "", "c"], "line 18: node \"austin-1\" has no rack, although other nodes of site \"austin\" have one"),
        (["a", "A", "c"], "line 7: the number of racks of site \"austin\" is 2; expected at least 3"),
        (["a 1", "b", "c"], "line 12: rack \"a 1\" must be 1 to 64 letters"),
    ] {
        let message = parse(racks).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message:?} does not start with {expected:?}");
    }
}

#[test]
fn initialisation_writes_private_keys_and_never_overwrites() {
    let root = tempfile::tempdir().unwrap();
    let (path, source) = (root.path().join("cluster"), root.path().join("source.toml"));
    fs::write(&source, SAMPLE).unwrap();
    let cluster_id = ClusterDirectory::initialize_from_file(&path, &source).unwrap().load_cluster_id().unwrap();
    let result = ClusterDirectory::initialize_from_file(&path, &source);
    assert!(matches!(result, Err(ClusterError::AlreadyInitialized { .. })));

    let cluster = ClusterDirectory::load(&path).unwrap();
    assert_eq!(cluster.load_cluster_id().unwrap(), cluster_id);
    assert_eq!(fs::read_to_string(path.join("cluster.toml")).unwrap(), SAMPLE);
    let files = fs::read_dir(path.join("certificates")).unwrap().map(|entry| entry.unwrap().path());
    let keys = files.filter(|file| file.extension().is_some_and(|extension| extension == "key"));
    assert_eq!(Vec::from_iter(keys.map(|key| key.metadata().unwrap().permissions().mode() & 0o777)), [0o600; 7]);

    let [first, second] = ["austin-0", "austin-1"].map(|name| cluster.find_node(name).unwrap());
    cluster.get_credential_files(Role::Node(second)).load_credentials().unwrap();
    assert_eq!(cluster.get_data_directory(first), Path::new("/var/lib/pandofs"));
    assert_eq!(cluster.get_data_directory(second), path.join("data/austin-1"));
    let message = cluster.find_site("munich").unwrap_err().to_string();
    assert_eq!(message, "the cluster has no site named \"munich\"; expected one of: austin");
}

#[test]
fn addresses_can_change_but_the_layout_cannot() {
    let root = tempfile::tempdir().unwrap();
    let mut config = ClusterConfig::parse(SAMPLE).unwrap();
    let mut cluster = ClusterDirectory::initialize(root.path(), &config).unwrap();
    config.sites[0].nodes[0].address = "192.0.2.99:1".into();
    cluster.replace_config(&config).unwrap();
    assert_eq!(ClusterDirectory::load(root.path()).unwrap().get_config(), &config);
    config.sites[0].nodes.swap(0, 1);
    assert!(matches!(cluster.replace_config(&config), Err(ClusterError::LayoutChanged)));
}

#[test]
fn certificates_and_lists_that_peers_would_refuse_are_named() {
    let config = ClusterConfig::parse(SAMPLE).unwrap();
    let roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [cluster, other] = roots.each_ref().map(|root| ClusterDirectory::initialize(root.path(), &config).unwrap());
    let files = cluster.get_credential_files(Role::Administrator);
    let assert_refused = |expected: &str| {
        let message = files.check_certificate().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let authority = Authority::load(&cluster).unwrap();
    let expired = authority.renew_certificate("administrator", 0).unwrap();
    assert_refused("it has expired");
    fs::copy(cluster.get_path().join("certificates/client.pem"), &files.certificate_path).unwrap();
    assert_refused("another role");
    fs::copy(other.get_credential_files(Role::Administrator).certificate_path, &files.certificate_path).unwrap();
    assert_refused("another cluster");

    authority.revoke_certificates([expired.serial.clone()]).unwrap();
    let list = ClusterDirectory::load(cluster.get_path()).unwrap().get_revocations().get_list();
    assert_eq!(Vec::from_iter(list.get_serials()), [&expired.serial]);
    assert!(RevocationList::parse(list.get_der(), &other.load_authority_certificate().unwrap()).is_err());
    let authority_der = cluster.load_authority_certificate().unwrap();
    for index in 0..list.get_der().len() {
        let mut changed = list.get_der().to_vec();
        changed[index] ^= 1;
        let result = RevocationList::parse(&changed, &authority_der);
        assert!(result.ok().is_none_or(|parsed| parsed.get_serials() == list.get_serials()));
    }
}

#[test]
fn only_the_permit_that_init_wrote_is_original() {
    let root = tempfile::tempdir().unwrap();
    let (first_path, moved_path) = (root.path().join("first"), root.path().join("moved"));
    ClusterDirectory::initialize(&first_path, &ClusterConfig::parse(SAMPLE).unwrap()).unwrap();
    fs::rename(&first_path, &moved_path).unwrap();
    let (cluster, site) = (ClusterDirectory::load(&moved_path).unwrap(), SiteId(0));
    assert!(cluster.has_original_creation_permit(site));

    let permit_path = cluster.get_creation_permit_path(site);
    let identity_path = permit_path.with_file_name(".identities");
    let identities = fs::read_to_string(&identity_path).unwrap();
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    fs::write(&identity_path, identities.replace(boot_id.trim(), "earlier-boot")).unwrap();
    assert!(!cluster.has_original_creation_permit(site));
    fs::write(&identity_path, identities).unwrap();

    let backup_path = root.path().join("backup");
    fs::copy(&permit_path, &backup_path).unwrap();
    assert!(cluster.has_original_creation_permit(site));
    cluster.consume_creation_permit(site).unwrap();
    assert!(!cluster.has_original_creation_permit(site));
    fs::rename(&backup_path, &permit_path).unwrap();
    assert!(!cluster.has_original_creation_permit(site));
}
