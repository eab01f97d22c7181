//! Chunk clients and servers on the simulator.

mod cluster;
mod durability;
mod editor;
mod shipping;
