# Leads without a test

Model testers noted these from reading the code, or saw them once. Each still has to end as a test or be ruled out.

| Area | Lead |
|---|---|
| Checkers | No history covers permissions, the loss of a site, or full and corrupt disks |
| Retirement | An append or a partial write through a descriptor from before it gives `EIO` (seen once). A file with a link in another directory returns with mode 600 |
| Retirement | A file that replaced one link of a file that a survivor edited becomes empty. |
| Mounts | Set-id bits differed from tmpfs after `fallocate`, after a write by squashed root, and on an unlinked mapped file |
