//! Test support for engines.

mod model;
mod runtime;

pub use model::check_against_model;
pub use runtime::TestRuntime;
