//! The editor against a model, and the cost of edits and reads.

use std::time::Duration;

use futures_util::future::join;
use pandofs_chunks::{ChunkError, ChunkOptions, FileEditor, MAX_FILE_BYTES, MAX_MANIFEST_BYTES, Manifest};
use pandofs_runtime_sim::Simulation;

use crate::cluster::{Cluster, HOME, MIB, create_tiny_options};

enum Edit {
    Write { offset: usize, data: Vec<u8> },
    Append(Vec<u8>),
    SetSize(usize),
    PunchHole { offset: usize, length: usize },
}

impl Edit {
    fn generate(cluster: &Cluster) -> Self {
        let generate_below = |limit: usize| cluster.simulation.generate_random_below(limit as u64) as usize;
        let scale = [30, 200, 1500][generate_below(3)];
        match generate_below(12) {
            0 => Self::SetSize(generate_below(scale)),
            1 | 2 => Self::PunchHole { offset: generate_below(1500), length: generate_below(scale) },
            3..=5 => Self::Append(cluster.generate_bytes(1 + generate_below(scale / 5))),
            _ => Self::Write { offset: generate_below(scale), data: cluster.generate_bytes(1 + generate_below(150)) },
        }
    }

    fn apply_to_model(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, data } => {
                content.resize(content.len().max(offset + data.len()), 0);
                content[*offset..][..data.len()].copy_from_slice(data);
            }
            Self::Append(data) => content.extend(data),
            Self::SetSize(size) => content.resize(*size, 0),
            Self::PunchHole { offset, length } => {
                content.iter_mut().skip(*offset).take(*length).for_each(|byte| *byte = 0);
            }
        }
    }

    async fn apply_to_editor(&self, editor: &FileEditor) {
        match self {
            Self::Write { offset, data } => editor.write_at(*offset as u64, data).await.unwrap(),
            Self::Append(data) => editor.append(data).await.unwrap(),
            Self::SetSize(size) => editor.set_size(*size as u64).unwrap(),
            Self::PunchHole { offset, length } => editor.punch_hole(*offset as u64, *length as u64),
        }
    }
}

fn apply_edits(base: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut content = base.to_vec();
    edits.iter().for_each(|edit| edit.apply_to_model(&mut content));
    content
}

#[test]
fn edits_commits_and_rebases_match_a_byte_vector() {
    for seed in 0..60 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let editor = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), Default::default());
            let mut versions = vec![(editor.get_base(), Vec::new())];
            let (mut base, mut edits) = (Vec::new(), Vec::new());
            for _ in 0..150 {
                let edit = Edit::generate(&cluster);
                match simulation.generate_random_below(10) {
                    0 => {
                        let (manifest, content) =
                            &versions[simulation.generate_random_below(versions.len() as u64) as usize];
                        editor.rebase(manifest.clone());
                        base = content.clone();
                    }
                    // The edit races the flush, which must not include it. One flush in three is not committed.
                    choice @ 1..=3 => {
                        let manifest = join(editor.flush(), edit.apply_to_editor(&editor)).await.0.unwrap();
                        let content = apply_edits(&base, &edits);
                        cluster.assert_content(HOME, &manifest, &content).await;
                        if choice != 1 {
                            editor.mark_committed(manifest.clone());
                            (base, edits) = (content.clone(), Vec::new());
                        }
                        versions.push((manifest, content));
                        edits.push(edit);
                    }
                    _ => {
                        edit.apply_to_editor(&editor).await;
                        edits.push(edit);
                    }
                }
                let expected = apply_edits(&base, &edits);
                assert_eq!((editor.get_size(), editor.is_dirty()), (expected.len() as u64, !edits.is_empty()));
                let [offset, length] = [0; 2].map(|_| simulation.generate_random_below(expected.len() as u64 + 9));
                let expected: Vec<_> = expected.into_iter().skip(offset as usize).take(length as usize).collect();
                assert_eq!(editor.read_range(offset, length as usize).await.unwrap(), expected);
            }
        });
    }
}

#[test]
fn short_appends_share_chunks_and_stay_editable() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, mut content) = cluster.write_file(5000, ChunkOptions::default()).await;
        let editor = FileEditor::new(cluster.start_client(HOME, ChunkOptions::default()), manifest);
        editor.mark_base_durable();
        let (mut append_count, mut upload_count) = (0, 0);
        for _ in 0..1000 {
            let offset = content.len() - simulation.generate_random_below(60) as usize;
            let edit = match simulation.generate_random_below(30) {
                0 => Edit::SetSize(offset + 20),
                1 => Edit::PunchHole { offset, length: 9 },
                2 => Edit::Write { offset, data: cluster.generate_bytes(30) },
                _ => Edit::Append(cluster.generate_bytes(40)),
            };
            edit.apply_to_model(&mut content);
            edit.apply_to_editor(&editor).await;
            let start = simulation.get_time();
            let manifest = Manifest::decode(editor.flush().await.unwrap().to_bytes()).unwrap();
            if matches!(edit, Edit::Append(_)) {
                append_count += 1;
                upload_count += u32::from(simulation.get_time() > start);
            }
            editor.mark_committed(manifest);
            let offset = content.len() - 1500;
            assert_eq!(editor.read_range(offset as u64, 2000).await.unwrap(), content[offset..]);
        }
        cluster.assert_content(HOME, &editor.get_base(), &content).await;
        assert!(upload_count < append_count / 20, "{upload_count} of {append_count} appends waited for a chunk");
    });
}

#[test]
fn a_sparse_file_can_have_the_largest_size() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let client = cluster.start_client(HOME, ChunkOptions::default());
        let editor = FileEditor::new(client.clone(), Default::default());
        for index in 0..10_000 {
            editor.write_at(index << 40, b"data").await.unwrap();
        }
        editor.write_at(MAX_FILE_BYTES - 3, b"end").await.unwrap();
        editor.punch_hole(1 << 40, 999 << 40);
        assert_eq!(editor.append(b"x").await, Err(ChunkError::FileTooLarge));
        assert_eq!(editor.write_at(u64::MAX, b"x").await, Err(ChunkError::FileTooLarge));
        assert_eq!(editor.set_size(MAX_FILE_BYTES + 1), Err(ChunkError::FileTooLarge));

        let manifest = editor.flush().await.unwrap();
        assert!(manifest.to_bytes().len() <= MAX_MANIFEST_BYTES);
        assert_eq!((manifest.get_size(), manifest.get_allocated_bytes()), (MAX_FILE_BYTES, 9001 * 4 + 3));
        assert_eq!(client.read_range(&manifest, (5000 << 40) - 1, 6).await.unwrap(), &b"\0data\0"[..]);
        assert_eq!(client.read_range(&manifest, MAX_FILE_BYTES - 4, 100).await.unwrap(), &b"\0end"[..]);
        assert_eq!(editor.read_range(u64::MAX, 100).await.unwrap().len(), 0);
        for editor in [editor, FileEditor::new(client, manifest)] {
            let (mut offset, mut extents) = (0, Vec::new());
            while offset < MAX_FILE_BYTES {
                let start = editor.find_offset(offset, false).await.unwrap();
                offset = editor.find_offset(start, true).await.unwrap();
                extents.push(start..offset);
            }
            let expected = (0..1).chain(1000..10_000).map(|index| index << 40..(index << 40) + 4);
            assert!(extents.into_iter().eq(expected.chain(std::iter::once(MAX_FILE_BYTES - 3..MAX_FILE_BYTES))));
        }
    });
}

#[test]
fn small_writes_and_reads_do_not_cost_whole_chunks() {
    Simulation::run(2, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, mut content) = cluster.write_file(40 * MIB, ChunkOptions::default()).await;
        let editor = FileEditor::new(cluster.start_client(HOME, ChunkOptions::default()), manifest);
        cluster.client_traffic.sent_bytes.take();

        for offset in [7 * MIB + 100, 3 * MIB + 50_000, 30 * MIB] {
            assert_eq!(editor.read_range(offset as u64, 4096).await.unwrap(), content[offset..][..4096]);
        }
        assert!(cluster.client_traffic.received_bytes.get() < 64 << 10);

        editor.write_at(5 * MIB as u64 + 1, b"changed").await.unwrap();
        let manifest = editor.flush().await.unwrap();
        assert!(cluster.client_traffic.sent_bytes.get() < 10 << 10);
        content[5 * MIB + 1..][..7].copy_from_slice(b"changed");
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}

#[test]
fn sequential_reads_prefetch_each_chunk_once() {
    Simulation::run(3, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, content) = cluster.write_file(20 * MIB, ChunkOptions::default()).await;
        let editor = FileEditor::new(cluster.start_client(HOME, ChunkOptions::default()), manifest);
        for (index, expected) in content.chunks(MIB / 8).enumerate() {
            assert!(editor.read_range((index * MIB / 8) as u64, MIB / 8).await.unwrap() == expected);
            if index == 32 {
                simulation.sleep(std::time::Duration::from_millis(100)).await;
                assert!(cluster.client_traffic.received_bytes.get() > 8 * MIB);
            }
        }
        assert!(cluster.client_traffic.received_bytes.get() < 21 * MIB);
    });
}

#[test]
fn writes_wait_while_the_upload_budget_is_used() {
    Simulation::run(4, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let options = ChunkOptions { upload_bytes: 4 * MIB, ..ChunkOptions::default() };
        let editor = FileEditor::new(cluster.start_client(HOME, options), Default::default());
        let content = cluster.generate_bytes(10 * MIB);
        let processes: Vec<_> = cluster.layout.list_nodes(HOME).map(|node| cluster.get_process(node)).collect();
        processes.iter().for_each(|process| process.pause());
        let write_content = async {
            for data in content.chunks(MIB / 8) {
                editor.append(data).await.unwrap();
            }
        };
        let resume_nodes = async {
            simulation.sleep(Duration::from_secs(2)).await;
            assert_eq!(editor.get_dirty_bytes(), 4 * MIB as u64);
            processes.iter().for_each(|process| process.resume());
        };
        join(write_content, resume_nodes).await;
        cluster.assert_content(HOME, &editor.flush().await.unwrap(), &content).await;
    });
}

#[test]
fn a_writer_reads_its_small_chunk_without_a_request() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (client, content) = (cluster.start_client(HOME, ChunkOptions::default()), cluster.generate_bytes(10_000));
        let manifest = client.write_content(&content).await.unwrap();
        cluster.client_traffic.received_bytes.take();
        assert!(client.read_range(&manifest, 0, usize::MAX).await.unwrap() == content);
        assert!(cluster.client_traffic.received_bytes.get() < content.len());
    });
}
