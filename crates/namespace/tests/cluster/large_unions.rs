//! Unions of large trees, and of directories with a large name group.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_protocol::cache::LeasedValue;
use pandofs_protocol::{Call, Inode, ListDirectory, NameHash};
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_transport::SiteId;

use crate::merge_sites;
use crate::session::{Session, create_listing, to_text};
use crate::unions::run_test;

const ROOT: Inode = Inode::ROOT;

#[test]
fn large_trees_are_separated_off_the_event_loop_beside_directory_calls() {
    run_test(1, 4000, async |cluster, [p, q, _]| {
        for (session, site_index) in [(&p, 0), (&q, 1)] {
            let top = session.make_directory(ROOT, "tmp").await.unwrap();
            let create_subtree = async |index: usize| {
                let session = Session::open(cluster, site_index);
                let parent = session.make_directory(top, &index.to_string()).await.unwrap();
                for index in 0..50 {
                    session.make_directory(parent, &index.to_string()).await.unwrap();
                }
            };
            join_all((0..45).map(create_subtree)).await;
        }
        // The third site unites the trees, and then receives a rename of only one.
        for (index, peers) in [[0, 2], [1, 2]].into_iter().enumerate() {
            cluster.simulation.heal_network();
            let isolated = [SiteId(1 - index as u16)];
            cluster.simulation.partition_sites(&[&peers.map(SiteId), &isolated]);
            cluster.simulation.sleep(Duration::from_secs(10)).await;
        }
        p.rename((ROOT, "tmp"), (ROOT, "run")).await.unwrap();
        let offloaded_count = Rc::new(Cell::new(0));
        let count = offloaded_count.clone();
        set_observer(Some(Box::new(move |name, _| {
            count.update(|count| count + usize::from(name == "namespace.topology_evaluated_on_thread"));
        })));
        let has_merged = Cell::new(false);
        let make_directories = async {
            for index in (0..).take_while(|_| !has_merged.get()) {
                q.make_directory(ROOT, &index.to_string()).await.unwrap();
            }
        };
        let merge = async {
            merge_sites(cluster).await;
            has_merged.set(true);
        };
        join(merge, make_directories).await;
        set_observer(None);
        assert!(offloaded_count.get() >= 2 || !ARE_PROBES_ENABLED);
        for name in ["tmp", "run"] {
            let attributes = q.get_attributes(q.look_up(ROOT, name).await.unwrap()).await.unwrap();
            assert_eq!((attributes.link_count, attributes.representative), (47, None));
        }
    });
}

#[test]
fn queries_return_bounded_parts_of_a_large_name_group() {
    const FILE_COUNT: usize = 600;
    run_test(2, 4000, async |cluster, [p, q, _]| {
        for session in [&p, &q] {
            let directory = session.make_directory(ROOT, "d").await.unwrap();
            for index in 0..FILE_COUNT {
                session.create_file(directory, &format!("{index:x>150}"), "").await.unwrap();
            }
        }
        merge_sites(cluster).await;
        let directory = p.look_up(ROOT, "d").await.unwrap();
        let mut next_cursor = Some(NameHash::START);
        while let Some(cursor) = next_cursor {
            let page = p.list_page(ListDirectory { cursor, ..create_listing(directory) }).await.unwrap();
            assert!(page.entries.len() < 100);
            next_cursor = page.next_cursor;
        }
        let names = Vec::from_iter(p.list_directory(directory).await.unwrap().into_iter().map(|entry| entry.name));
        assert_eq!([names.len(), BTreeSet::from_iter(&names).len()], [2 * FILE_COUNT; 2]);
        assert_eq!(p.list_conflicts().await.len(), FILE_COUNT);
        let values = p.lease_values(Call::LeaseNames { parent: directory, names, with_content: false }).await;
        assert_eq!(values.iter().filter(|value| matches!(value, LeasedValue::Name { .. })).count(), FILE_COUNT);
    });
}

#[test]
fn calls_on_a_clash_in_a_large_name_group_read_only_its_conflicts() {
    for is_union in [false, true] {
        run_test(3, 4000, async |cluster, [p, q, _]| {
            let directory = p.make_directory(ROOT, "d").await.unwrap();
            let other = if is_union {
                q.make_directory(ROOT, "d").await.unwrap()
            } else {
                cluster.pull_operations(SiteId(1), &[SiteId(0)]).await;
                directory
            };
            let names = Vec::from_iter((0..1100).map(|index| format!("{index:x>250}")));
            for (session, parent, names) in [(&p, directory, &names[..]), (&q, other, &names[..2])] {
                for name in names {
                    session.create_file(parent, name, "").await.unwrap();
                }
            }
            merge_sites(cluster).await;
            let conflicts = p.list_conflicts().await;
            let max_row_count = Rc::new(Cell::new(0));
            let count = max_row_count.clone();
            set_observer(Some(Box::new(move |name, value| {
                let row_count = value.downcast_ref::<usize>().filter(|_| name == "namespace.group_rows_decoded");
                count.update(|count| count.max(row_count.copied().unwrap_or(0)));
            })));
            p.remove(directory, &names[0], false).await.unwrap();
            for (conflict, new_name) in conflicts.iter().zip(["first", "second"]) {
                let name = to_text(&conflict.path[2..]);
                assert_eq!(p.look_up(directory, &name).await, Ok(conflict.inode));
                p.rename((directory, &name), (ROOT, new_name)).await.unwrap();
            }
            set_observer(None);
            assert!((1..=4).contains(&max_row_count.get()) || !ARE_PROBES_ENABLED, "{max_row_count:?}");
            assert_eq!((conflicts.len(), p.list_conflicts().await.len()), (2, 0));
        });
    }
}
