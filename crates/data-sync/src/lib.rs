//! The rules of recovery points, as state machines without I/O. The store drives them.
//!
//! A site that falls behind skips replaced versions, but must still hold a whole version of each file if the writing site is lost.
//! It tracks each other site, the *origin*, separately. A *position* is a timestamp in the origin's log.
//!
//! - A *point* is the site's state at one instant. It is *complete* when the site holds each version that its rows have at that
//!   instant, and that an operation of the origin or an import has brought.
//! - The origin *discards* a version when it truncates, unlinks or renames over its file.
//! - *W* is the rewrite window: the time within which a new file at the path of a discarded version counts as its rewrite.
//!
//! | Rule | |
//! |---|---|
//! | R1. Target | The site fetches what its rows and its pending points need. If no *target* is pending, the present state becomes one. A target is replaced only if the newest state has lacked under half as many bytes for W. |
//! | R2. Predecessors | A discarded version whose rewrite has started is a *predecessor*. A point needs it unless it is at or after the version with which that rewrite was discarded in turn. So is one after which the origin creates any file, for W or until that file is closed. A point is *pending* while it is incomplete or lacks a predecessor. |
//! | R3. Settling | A point *settles* when it is not pending, and a complete point is W later than each discard of a missing version before it. The reported lag starts at the settled point. |
//! | R4. `sync` | A call makes the origin write a *marker*, at which a merge stops and takes a point. The call succeeds when that point is not pending, and no missing version can still become its predecessor. |
//! | R5. Retention | The *window* starts at the oldest point. A settled point stays until a point that is W later than the settling of its successor has settled. |
//! | R6. Full site | A full site evicts the oldest versions that ended before its newest complete point and that no unfinished rewrite needs, if that makes room. |
//!
//! A snapshot of the tree is a point too, until it is complete. That of a manual or undo snapshot is never replaced, and `sync` waits for it.
//!
//! | State machine | Runs on |
//! |---|---|
//! | [`OriginTracker`] | The topology leader of the origin |
//! | [`VersionLedger`] | The leader of each shard of the receiving site |
//! | [`PointTracker`], with the stored [`RecoveryPoints`] | The topology leader of the receiving site |
//! | [`select_evictions`] | The chunk collector of the receiving site |

mod active_clock;
mod eviction;
mod ledger;
mod messages;
mod origin;
mod points;
mod successors;
#[cfg(test)]
mod tests;
mod tracker;

pub use eviction::{EvictionCandidate, select_evictions};
pub use ledger::{
    DiscardFetch, Ending, Lifetime, MAX_URGENT_SUCCESSION_BYTES, MissingVersions, VersionEnd, VersionKey, VersionLedger,
};
pub use messages::{FetchDirective, FetchReport, OriginStatus, PointReport, RecoveryPoint, RecoveryWindow};
pub use origin::OriginTracker;
pub use points::{CommittedJob, RecoveryPoints, RetirementPhase};
pub use successors::{Creations, DiscardContext, OpenSuccessor};
pub use tracker::{PointTracker, PollResult};
