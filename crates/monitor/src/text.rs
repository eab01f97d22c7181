//! The formatting that the terminal and the page share.

/// A list shows this many names, so that a line stays readable with hundreds of nodes.
const MAX_LISTED_NAME_COUNT: usize = 5;

/// Escapes backslashes, characters that are not printable, and bytes that are not UTF-8. A combining mark is escaped
/// only where it has no letter to combine with.
pub fn escape_path(path: &[u8]) -> String {
    let mut text = String::new();
    for chunk in path.utf8_chunks() {
        for part in chunk.valid().split_inclusive(['\'', '"', '/']) {
            let unquoted = part.trim_end_matches(['\'', '"']);
            text.extend(unquoted.escape_debug());
            text.push_str(&part[unquoted.len()..]);
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// Rounds up, so that a lag is never shown as less than it is.
pub fn format_duration(seconds: f64) -> String {
    match seconds {
        ..10.0 => format!("{} s", (seconds * 100.0).ceil() / 100.0),
        ..120.0 => format!("{} s", seconds.ceil()),
        ..7200.0 => format!("{} min", (seconds / 60.0).ceil()),
        _ => format!("{} h", (seconds / 360.0).ceil() / 10.0),
    }
}

pub(crate) fn format_names(names: impl IntoIterator<Item = impl ToString>) -> String {
    let mut names = names.into_iter();
    let listed = Vec::from_iter(names.by_ref().take(MAX_LISTED_NAME_COUNT).map(|name| name.to_string())).join(", ");
    match names.count() {
        0 => listed,
        omitted_count => format!("{listed} and {omitted_count} more"),
    }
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
    fn combining_marks_are_kept() {
        for path in ["mu\u{308}nchen/cafe\u{301}", "हिन्दी/ಕನ್ನಡ", "ที่นี่/עִבְרִית"]
        {
            assert_eq!(escape_path(path.as_bytes()), path);
        }
        assert_eq!(escape_path("a/\u{301}b\u{200b}".as_bytes()), r"a/\u{301}b\u{200b}");
    }

    #[test]
    fn durations_are_rounded_up() {
        let texts = [0.0, 0.001, 10.1, 121.0, 7201.0].map(format_duration);
        assert_eq!(texts, ["0 s", "0.01 s", "11 s", "3 min", "2.1 h"]);
    }
}
