# A running monitor never showed an added site

Found by a model tester.

**Symptom.** It was healthy while all nodes of that site were dead.

**Cause.** It keeps the cluster file of its start.

**Fix.** That of F119: a site that knows more sites than the file is a problem. The runbook restarts the monitors.

**Cost.** None.

**Test.** The case `monitor_omits_added_site`.
