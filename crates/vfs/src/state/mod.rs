//! Pure state machines. They neither wait nor call the kernel, and are `Send + Sync`.

pub mod bursts;
pub mod foreign_pins;
pub mod handle_id;
pub mod last_write;
pub mod node_table;
pub mod padding;
pub mod pages;
pub mod readers;
pub mod running_reads;
pub mod size;
pub mod stale_bytes;
pub mod turns;

/// The id of a thread outside the mount's PID namespace, and of the kernel itself.
pub const UNKNOWN_THREAD: u32 = 0;

/// What the mount knows about the kernel's state of an open node.
#[derive(Default)]
pub struct NodeState {
    pub bursts: bursts::Bursts,
    pub foreign_pins: foreign_pins::ForeignPins,
    pub last_write: Option<last_write::LastWrite>,
    pub padding: padding::Padding,
    pub pages: pages::PageState,
    pub readers: readers::Readers,
    pub running_reads: running_reads::RunningReads,
    pub size: size::SizeState,
    pub turns: turns::Turns,
}

const _: () = {
    const fn assert_thread_safe<T: Send + Sync>() {}
    assert_thread_safe::<(NodeState, node_table::NodeTable)>();
};
