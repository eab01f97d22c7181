//! Standard output: text, tables, JSON, and file names that cannot control a terminal.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Context, Result};
use serde::Serialize;

/// Prints `text` and a newline. A reader that has gone away, such as `head`, is not an error.
pub fn print_line(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Left-aligned columns, without a final newline.
pub fn format_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let get_width = |column: usize| rows.iter().map(|row| row[column].chars().count() + 2).max().unwrap_or(0);
    let widths: Vec<usize> = (0..COLUMN_COUNT - 1).map(get_width).chain([0]).collect();
    let format_row = |row: &[String; COLUMN_COUNT]| -> String {
        row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Escapes backslashes, characters that are not printable, and bytes that are not UTF-8.
pub fn escape_path(path: &[u8]) -> String {
    let mut text = String::new();
    for chunk in path.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '\'' | '"' => text.push(character),
                _ => text.extend(character.escape_debug()),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_are_escaped_unambiguously() {
        assert_eq!(escape_path("münchen/新竹 it's.v".as_bytes()), "münchen/新竹 it's.v");
        assert_eq!(escape_path(b"a\nb\x1b[2J\xff\\xff"), r"a\nb\u{1b}[2J\xff\\xff");
        assert_eq!(escape_path("\u{202e}\u{9b}".as_bytes()), r"\u{202e}\u{9b}");
    }

    #[test]
    fn columns_are_aligned_and_the_last_is_not_padded() {
        let rows = [["münchen", "1"], ["a", "22"]].map(|row| row.map(String::from));
        assert_eq!(format_table(["SITE", "N"], rows), "SITE     N\nmünchen  1\na        22");
    }
}
