mod call;
pub use call::{Call, CallContext, FileUpdate, Plan, PlanError, TopologyLock, View};

/// Plans `call` against `view`, without changing it.
pub fn plan_call<V: View>(_view: &mut V, _context: &CallContext<'_>, _call: &Call) -> Result<Plan, PlanError<V::Error>> {
    todo!()
}
