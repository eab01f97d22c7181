//! Standard output: text, tables, JSON, and file names that cannot control a terminal.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Context, Result};
use pandofs_client::FileTime;
pub use pandofs_monitor::escape_path;
use serde::{Serialize, Serializer};
use time::OffsetDateTime;
use unicode_width::UnicodeWidthStr;

use crate::progress::clear_progress;

/// Prints `text` and a newline. A reader that has gone away, such as `head`, is not an error.
pub fn print_line(text: impl Display) -> Result<()> {
    clear_progress();
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// RFC 3339, in UTC.
pub fn format_time(time: FileTime) -> String {
    let Ok(time) = OffsetDateTime::from_unix_timestamp(time.seconds) else { return "unknown".into() };
    format!("{}T{:02}:{:02}:{:02}Z", time.date(), time.hour(), time.minute(), time.second())
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Like [`print_json`], with the memory for one of `values`.
pub fn print_json_array(values: impl IntoIterator<Item = impl Serialize>) -> Result<()> {
    let mut output = io::BufWriter::new(io::stdout());
    let result = serde_json::Serializer::pretty(&mut output).collect_seq(values).map_err(io::Error::from);
    match result.and_then(|()| writeln!(output)).and_then(|()| output.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Left-aligned columns, without a final newline.
pub fn format_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    format_rows(&Vec::from_iter(std::iter::once(header.map(String::from)).chain(rows).map(Vec::from)))
}

/// [`format_table`] for a column count that is not constant. All `rows` must have the same length.
pub fn format_rows(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row[column].width() + 2).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows.first().map_or(0, |row| row.len() - 1)).map(get_width).chain([0]).collect();
    let format_row = |row: &Vec<String>| -> String {
        row.iter()
            .zip(&widths)
            .map(|(cell, &width)| cell.clone() + &" ".repeat(width.saturating_sub(cell.width())))
            .collect()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_are_aligned_and_the_last_is_not_padded() {
        let rows = [["münchen", "1"], ["a", "22"]].map(|row| row.map(String::from));
        assert_eq!(format_table(["SITE", "N"], rows), "SITE     N\nmünchen  1\na        22");
        let rows = [["u\u{308}", "1"], ["新竹", "2"]].map(|row| row.map(String::from));
        assert_eq!(format_table(["A", "N"], rows), "A     N\nu\u{308}     1\n新竹  2");
    }
}
