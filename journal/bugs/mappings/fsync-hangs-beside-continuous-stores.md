# `fsync` hangs beside continuous stores

- **Symptom.** `mapping_zeroes_appends` gave no result within 200 s on a disk, and passed on tmpfs. The first guess was slow appends on a busy
  machine. An append took 0.4 ms, and the stacks showed the appender in `fsync`, with 70 probes waiting for the inode lock.
- **Cause.** A commit collects the stores of the file, and then probes for their write-backs with a direct read. From Linux 6.16, that read takes the
  inode lock if it finds a dirty page, and not only a write-back. `fsync` holds that lock, and the storing process dirtied the page again before each probe.
- **Options.** The probe could be omitted from 6.16, where `sync_file_range` waits for the mount's answer. But the protocol version does not
  tell a distribution's kernel with that change from one without it, and a wrong guess loses stores.
- **Fix.** If the probes have not ended after 30 ms, the mount drops the pages. That suspends fills, so no page becomes dirty again. The timeout only
  selects between two complete ways to collect the stores.
- **Later.** A commit now omits the probe if the kernel's own version is at least 6.16 and `sync_file_range` has succeeded. An earlier kernel with that change still gets the probe.
- **Test.** `tests/cases/calls_end_beside_continuous_stores.py` makes each call that holds the inode lock. Without the fix, its first call hangs.
