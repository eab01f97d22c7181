# A renamed FIFO or socket was another object

Found by a model tester.

- **Symptom.** After `stat a; mv a b`, the first process's writes to `b` missed the reader, its `connect` was refused, and
  its `inotify` watch was silent.
- **Cause.** The two lookups looked like those of a `rename` that another mount had overtaken, so the second returned an
  alias. Those three uses send no request that could fail for it.
- **Fix.** A lookup is no source of a `rename` if this mount has removed its name since. A FIFO or a socket never gets an
  alias.
- **Cost.** If two mounts rename the same FIFO or socket to the same name at once, both calls can succeed.
- **Test.** `renamed_fifo_is_another_pipe.py`.
