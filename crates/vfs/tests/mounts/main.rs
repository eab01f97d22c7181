//! Mounts on the model of the kernel, against simulated clusters that run the production node code.

mod fixture;
mod handles;
mod mappings;
mod sizes;
mod zeroed_bytes;
