# `retired-SITE` was listed as complete, and gave `EIO`

Found by a model tester.

- **Symptom.** It lacked the data of a third site, of an import or an upgrade, or that which a full disk had freed.
- **Cause.** A snapshot counted as complete unless a point listed it, and a full site ignored its pin.
- **Fix.** The topology leader reads all its rows and checks their chunks, and it is incomplete until then. A full site keeps its data once the recovery has ended.
- **Cost.** One scan of the files for each retirement and change of leader.
- **Test.** The cases `retirement_snapshot_is_unreadable`, `retirement_snapshot_lacks_third_site` and `full_disk_empties_retirement_snapshot`.
