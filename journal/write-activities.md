# Write activities in place of successors

## Problem

A site kept a discarded version while it believed that a rewrite was unfinished. Each part of that belief was a guess, and each guess had a case that lost a synced file:

| Guess | Case |
|---|---|
| A write that leaves at least as many bytes is no rewrite | `larger_fragment_replaces_whole_version` |
| A name is the inode of its directory plus a string | `recreated_directory_loses_rewritten_file` |
| The rewrite is on the shard of the old file | `rewrite_loses_file_from_other_directory` |
| The successor has the owner of the old file | `rewrite_by_other_user_leaves_only_fragment` |
| The newest ended versions, up to the missing bytes, are those that a rewrite needs | `full_site_evicts_version_of_open_rewrite` |

## Options

Only the last two were built, so the others have no numbers.

| Option | Result |
|---|---|
| Keep the last state after which the origin was quiet for 30 s | A busy origin is never quiet, so it protects nothing recent. |
| Identify a path by its last name | A job that writes `N/f` in a new directory each time would keep all its files. With one chain for each name, two jobs would hide each other's first version. |
| Link each file to the predecessor that its creation names | The links must be rewritten when the middle of a chain is freed, and they cross shards. It does not cover another path. |
| Let the origin name the first version of a chain in each operation | The origin's row expires during a slow attempt. The manifest would also move between shards, which the collector does not allow. |
| Keep all that was discarded in the 30 s before any activity began, while it lasts | It passed the five cases. But a status file that a job rewrites each second kept a file for ever that was deleted just before, and `timestamps_that_stand_still_neither_inflate_the_lag_nor_stop_collection` failed. |
| The same for open files. A chain keeps only versions with its last name | Chosen. It needs no successor: sites exchange rounded times, and shards add a mask of 128 bits for the names. |

An activity is an open file, or a chain of changes of one path, which [lasts while its file is open](bugs/sync-and-lag/paused-rewrite-of-open-file-is-freed.md). The origin states the path hash with each unlink, and already marked writes that follow a truncation.
Both are stored with the touches. Attempts that leave an empty file are touches now too.

## Decisions

- **A chain can last because of another activity, but then prolongs no third one.** The next attempt in a recreated directory is known to belong to the chain only once it is
  unlinked. Without the limit, each chain would keep the one before it, and a busy origin would keep everything.
- **The largest version of a chain still stays.** It is a guess, but it only adds a version.
- **A full site ignores activities that are closed and have not arrived at all.** Otherwise a job that writes `N` and deletes `N-1` would keep all its files of 30 s, and the site
  would stay full after the job. The rule of the missing bytes still covers those.
- **The scans take at most a tenth of the time.** I first skipped them while no version with chunks had ended, and left a file that was renamed over to its chain. A model tester
  then lost [a small file, and one under an open output](bugs/sync-and-lag/small-or-renamed-over-version-is-freed.md): those were two more guesses.

## Cost

Space. Each file that stays open for writing keeps a minute of the deletions of all users at the other sites, not only those of its owner, and files of up to 4 KiB stay in the metadata. A full site no longer evicts them, so
it more often needs `snapshot release`. An unlink of an empty file now writes a touch.
A deleted file that has not arrived now delays the lag if any user creates a file. The processor time was not measured.

## What remains

A job that closes a fragment and stops looks like one that has finished. A restarted successor with another name looks like a status file. A whole version in the middle of a chain looks like a fragment.
An output that was opened at another path over 30 s before a deletion looks like an unrelated log.
