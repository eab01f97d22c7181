//! The `pandofs` binary, on real processes, sockets, disks and FUSE mounts.
//!
//! These tests share one binary so that the harness can run their clusters one at a time.

mod added_site;
mod benchmarks;
mod call_counts;
mod certificates;
mod commands;
mod damaged_tables;
mod disk_space;
mod faults;
mod field_cases;
mod file_data;
mod harness;
mod kernel_cache;
mod locks;
mod mapping;
mod monitoring;
mod mount;
mod mount_helper;
mod moved_directories;
mod replication;
mod retirement;
mod scenarios;
mod stored_cluster;
mod tool_counts;
mod united_directories;
mod usage;
mod user_commands;
mod walk_counts;
mod web_page;
