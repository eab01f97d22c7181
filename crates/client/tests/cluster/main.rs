//! The client against simulated clusters that run the production node code.

mod cache;
mod cache_splits;
mod commit_groups;
mod conflicts;
mod data_collection;
mod fallbacks;
mod faults;
mod fetching;
mod field_cases;
mod fixture;
mod guessed_inodes;
mod locks;
mod mapping_claims;
mod namespace;
mod open_files;
mod outages;
mod page_reads;
mod purged_files;
mod remote_changes;
mod removed_members;
mod revival;
mod site_loss;
mod sites;
mod write_order;
