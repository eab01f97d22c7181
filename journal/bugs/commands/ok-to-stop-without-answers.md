# `ok-to-stop` approved every added node when no node answered

**Found by** a model tester, with `ok_to_stop_without_answers`: the approved stop took the site's quorum.

**Cause.** Without an answer, the command had the site's first map, in which an added node holds nothing.

**Fix.** A node counts as vacant only if the topology leader has answered in both samples, and its name agrees with the map.

**Cost.** A removed node is not approved while its site is unavailable.

**Test.** The case.
