# F120: a retired and revoked site kept acknowledging writes

Found by a model tester.

**Symptom.** A site that started after its retirement and the revocation of its nodes saved 40 files that reached no
other site.

**Cause.** Its peers refused it in the handshake, before it could hear of either.

**Fix.** The acceptor sends its signed revocation list to a dialer whose list is shorter, also if it refuses it. The
nodes of the site then refuse each other.

**Cost.** Its calls fail with `EIO`, not `EROFS`. Both greetings have one more field.

**Test.** The case `retired_site_accepts_writes`.
