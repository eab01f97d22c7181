# Clones and tags

## Problem

`cp -a` of a workspace of 10,000 files took 64 s on 0.3.0, and a release could be changed by anybody who owns it. Timings here are from a
development build on four cores of a busy machine.

## Clones

| Option | Result |
|---|---|
| One `Clone` call for each file | Rejected. The client must protect the chunks from collection between the read and the creation, and a call for each file is as slow as `cp` of small files |
| A walker of its own, with the batched calls `ReadFiles` and `CreateFiles` | Built and then deleted, because `snapshot restore` needs the same logic |
| The tree copy of `snapshot restore`, with those calls | Chosen: 0.77 s for the workspace |

The protection probes each chunk once in an epoch of the collector. A file of 4 GiB took 0.5 s right after it was written, and 0.02 to 0.04 s later.

The shared tree copy had a leak that a test of the first walker found. It listed a directory of mode 744 and read its files by inode, which nodes allow
a host whose root is trusted.

## Tags

| Question | Choice | Rejected |
|---|---|---|
| What a tag is | A clone, made by ordinary operations | A snapshot: each site takes its own, and they differ |
| How nodes know that an inode is in a tag | A mode bit, which the access register already replicates and every permission check already reads | The path: calls name inodes, and a file does not know its ancestors. Removing the write permission: the owner and root undo it, and a clone of the tag is read-only |
| When the bit is set | At the creation, inherited from the parent. The tag commands have a flag in their credentials | Sealing afterwards: until then, another site can write to the tree or open a file for writing |
| Two sites use one name | The tree is renamed to its name, and renamed directories do not unite | A name with the site and timestamp, and a symbolic link: users would see two names for each tag |
| The source, time and digest | A file beside the tree, whose owner is the creator | An extended attribute: clones would copy it, and root's tag of a user's tree would belong to that user |
| A file of a tag loses its data with its site | It becomes empty, and `verify` fails | The fallback by path: it would give the content of an earlier tag with that name |
