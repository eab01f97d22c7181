# `fsck` omitted a site that its cluster file lacked

Found by a model tester.

- **Symptom.** It reported that all sites hold the same valid tree while an added site was down.
- **Cause.** It took the list of sites from the cluster file alone.
- **Fix.** It fails if a site knows more sites, as `sync` and `site retire` do.
- **Cost.** Two more queries of each site, which take 4 s if one is down.
- **Test.** `tests/cases/fsck_omits_added_site.py`.
