//! Tests of the merge rules on in-memory sites, against a naive resolver.

mod access;
mod batches;
mod calls;
mod depth;
mod histories;
mod name_groups;
mod names;
mod oracle;
mod releases;
mod scenarios;
mod site;
mod topology;
