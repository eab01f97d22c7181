//! The paths that the workloads use and the checks interpret, relative to [`ROOT_DIRECTORY`].

/// The directory under each mount point that holds all other paths.
pub const ROOT_DIRECTORY: &str = "history";
/// Lists the names of all mounts, one per line. It is created last.
pub const MOUNT_LIST_FILE: &str = "mounts";
pub const MOVES_DIRECTORY: &str = "moves";
pub const MOVED_DIRECTORY_COUNT: usize = 6;
/// The record that each register holds before its first write.
pub const INITIAL_RECORD_ID: u64 = 0;

pub const OVERWRITE_SUFFIX: &str = "overwrite";
/// Overwritten in place, and read through handles that stay open.
pub const UPDATE_SUFFIX: &str = "update";
/// Several pages, of which the last is partial.
pub const UPDATE_BODY_LENGTH: usize = 9001;
pub const REPLACE_SUFFIX: &str = "replace";

pub const EDIT_SUFFIX: &str = "edit";
pub const DELETE_SUFFIX: &str = "delete";
pub const CLASH_SUFFIX: &str = "clash";
pub const CONFLICT_MARKER: &str = ".conflict-";

pub const LISTED_DIRECTORY: &str = "attributes/listed";
pub const ACCESS_FILE_COUNT: i64 = 128;
pub const PRIVATE_MODE: u32 = 0o600;

/// The directories of a race when it starts, relative to its root.
pub const INITIAL_DIRECTORIES: [&str; 5] = ["", "a", "b", "a/c", "b/d"];
/// The owner of a directory race in which all sites take part. It is not a valid site name.
pub const ALL_SITES: &str = "all_sites";
pub const UNIQUE_NAME_PREFIX: &str = "unique.";

/// A path under the result of [`get_race_root`].
pub struct RacePath<'a> {
    pub root: &'a str,
    pub owner: &'a str,
    pub relative_path: &'a str,
}

/// Returns the parent and the last component of `path`.
pub fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// Returns the root of a directory race, with a trailing slash. `owner` is a site or [`ALL_SITES`].
pub fn get_race_root(owner: &str, round: i64) -> String {
    format!("directories/{owner}.{round}/")
}

pub fn parse_race_path(path: &str) -> Option<RacePath<'_>> {
    let (name, relative_path) = path.strip_prefix("directories/")?.split_once('/')?;
    Some(RacePath { root: path.strip_suffix(relative_path)?, owner: name.split_once('.')?.0, relative_path })
}

/// The directories in which all mounts run a job of `round`, from the outermost.
pub fn list_job_directories(round: i64) -> [String; 2] {
    [format!("jobs/{round}"), format!("jobs/{round}/results")]
}

pub fn get_revival_directory(site: &str, round: i64) -> String {
    format!("revivals/{site}.{round}")
}

pub fn get_revival_path(site: &str, round: i64) -> String {
    format!("{}/log", get_revival_directory(site, round))
}

/// Returns the site that was passed to [`get_revival_path`].
pub fn parse_revival_site(path: &str) -> Option<&str> {
    Some(path.strip_prefix("revivals/")?.split_once('.')?.0)
}

pub fn get_access_path(round: i64) -> String {
    format!("attributes/{}", round % ACCESS_FILE_COUNT)
}

pub fn get_register_path(mount: &str, suffix: &str) -> String {
    format!("registers/{mount}.{suffix}")
}

pub const CAUSE_NAME: &str = "cause";
pub const EFFECT_NAME: &str = "effect";
/// A directory whose names are effects.
pub const NAMES_NAME: &str = "names";
pub const MAPPED_NAME: &str = "mapped";

/// `name` is one of the four above.
pub fn get_publication_path(mount: &str, name: &str) -> String {
    format!("publications/{mount}/{name}")
}

pub fn get_flag_directory(site: &str, round: i64) -> String {
    format!("flags/{site}/{round}")
}

/// Consecutive indexes are in different directories, so that a rename changes two of them.
pub fn get_token_path(site: &str, index: u64) -> String {
    format!("tokens/{}/{site}.{index}", index % 2)
}

/// The inverse of [`get_token_path`].
pub fn parse_token_path(path: &str) -> Option<(&str, u64)> {
    let (site, index) = path.strip_prefix("tokens/")?.split_once('/')?.1.split_once('.')?;
    Some((site, index.parse().ok()?))
}

/// `move_id` makes every name unique, so that a walk notices each move.
pub fn get_moved_directory_name(index: usize, move_id: u64) -> String {
    format!("{index}.{move_id}")
}

/// Returns the index in the last component of `path`, which [`get_moved_directory_name`] has produced.
pub fn parse_moved_directory_index(path: &str) -> Option<usize> {
    path.strip_prefix(MOVES_DIRECTORY)?.rsplit_once('/')?.1.split_once('.')?.0.parse().ok()
}
