//! The progress line on a terminal. It shows the latest event with the target `progress`, from any crate.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;

const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// `None` while no line is shown.
static PROGRESS_LINE: Mutex<Option<ProgressBar>> = Mutex::new(None);

struct ProgressLayer {
    start_time: Instant,
}

pub fn create_layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    ProgressLayer { start_time: Instant::now() }.with_filter(filter_fn(|metadata| metadata.target() == "progress"))
}

/// Must precede any other output. The next event shows the line again.
pub fn clear_progress() {
    if let Some(line) = PROGRESS_LINE.lock().unwrap_or_else(PoisonError::into_inner).take() {
        line.finish_and_clear();
    }
}

impl<S: Subscriber> Layer<S> for ProgressLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut shown_line = PROGRESS_LINE.lock().unwrap_or_else(PoisonError::into_inner);
        let line = shown_line.get_or_insert_with(|| {
            let style =
                ProgressStyle::with_template("{spinner} {elapsed:>3} {wide_msg}").expect("the template is valid");
            let line = ProgressBar::new_spinner().with_style(style).with_elapsed(self.start_time.elapsed());
            line.enable_steady_tick(TICK_INTERVAL);
            line
        });
        event.record(&mut |_: &tracing::field::Field, message: &dyn std::fmt::Debug| {
            line.set_message(format!("{message:?}"));
        });
    }
}
