//! Logs, on standard error. In both formats an event is one line, whatever its values contain.

use std::io::{self, IsTerminal};
use std::{env, fmt};

use pandofs_dev::UsageError;
use tracing::Subscriber;
use tracing::field::Field;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::{Writer, debug_fn};
use tracing_subscriber::prelude::*;
use tracing_subscriber::registry::LookupSpan;
use tracing_subscriber::{EnvFilter, Layer};

use crate::progress;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    Json,
}

impl LogFormat {
    /// It is no option, because the processes that a command starts must inherit it.
    pub fn read_from_environment() -> Result<Self, UsageError> {
        let value = env::var_os("PANDOFS_LOG_FORMAT").unwrap_or_default();
        match value.as_encoded_bytes().trim_ascii().to_ascii_lowercase().as_slice() {
            b"" | b"text" => Ok(Self::Text),
            b"json" => Ok(Self::Json),
            _ => Err(UsageError(format!("PANDOFS_LOG_FORMAT is {value:?}; expected text or json"))),
        }
    }
}

pub fn initialize_logging(format: LogFormat, default_filter: &str) {
    let filter = EnvFilter::try_from_env("PANDOFS_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let create_writer = || {
        progress::clear_progress();
        io::stderr()
    };
    let is_terminal = io::stderr().is_terminal();
    let logs = create_log_layer(format, create_writer, is_terminal).with_filter(filter);
    tracing_subscriber::registry().with(logs).with(is_terminal.then(progress::create_layer)).init();
}

fn create_log_layer<S: Subscriber + for<'a> LookupSpan<'a>>(
    format: LogFormat,
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    has_color: bool,
) -> Box<dyn Layer<S> + Send + Sync> {
    let layer = tracing_subscriber::fmt::layer().with_writer(writer);
    match format {
        LogFormat::Text => layer.with_ansi(has_color).fmt_fields(debug_fn(write_field).delimited(" ")).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    }
}

fn write_field(writer: &mut Writer<'_>, field: &Field, value: &dyn fmt::Debug) -> fmt::Result {
    if field.name() != "message" {
        write!(writer, "{field}=")?;
    }
    format!("{value:?}").chars().try_for_each(|character| match character {
        '\'' | '"' | '\\' => writer.write_char(character),
        _ => write!(writer, "{}", character.escape_debug()),
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const FILE_NAME: &str = "a\n2027 ERROR forged\r\x1b[2J\u{9b}\u{202e}\"}";

    fn log_file_name(format: LogFormat) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::registry().with(create_log_layer(format, file.reopen().unwrap(), false));
        tracing::subscriber::with_default(subscriber, || tracing::warn!(name = %FILE_NAME, "cannot save {FILE_NAME}"));
        fs::read_to_string(file).unwrap()
    }

    #[test]
    fn a_file_name_stays_text_in_both_formats() {
        let (text, escaped) = (log_file_name(LogFormat::Text), r#"a\n2027 ERROR forged\r\u{1b}[2J\u{9b}\u{202e}"}"#);
        assert!(text.ends_with(&format!(": cannot save {escaped} name={escaped}\n")), "{text:?}");

        let json = log_file_name(LogFormat::Json);
        let event: serde_json::Value = serde_json::from_str(&json).unwrap();
        assert_eq!((json.lines().count(), &event["level"], &event["name"]), (1, &"WARN".into(), &FILE_NAME.into()));
    }
}
