//! Chunk clients and servers on the simulator.

mod balance;
mod cluster;
mod collection;
mod compression;
mod coordinators;
mod disk_faults;
mod durability;
mod editor;
mod limited_links;
mod several_disks;
mod shipping;
mod spares;
