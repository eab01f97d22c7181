# One user's unsavable file failed the calls of all users

Found by a model tester.

- **Symptom.** In a partition, `mkdir` gave `EIO` after an `ls -l` of a file with a partial write whose data had not arrived.
- **Cause.** Any `stat` made the file a dependency of every call.
- **Fix.** For a file that cannot be saved, a `stat` binds only its own thread. An open still binds all.
- **Cost.** Another process that is told the size of such a file can overtake its edits.
- **Test.** `tests/cases/unsavable_file_fails_other_users.py`.
