# Views and commit numbers that follow the date raised false alarms

**Found by** an independent tester (a model).

**How it showed.** Every cold start fired `HarrowgateViewsFlapping`. And after `consume --after 100000`, a new cluster claimed to have been restored from disks that end at commit 0.

**Cause.** The alert measured how far the view had risen, and a cold start now makes it jump. A new cluster skips to the date's numbers, and the messages took every skip for a restore.

**Fix.** The alert counts changes of view. A number before the first commit is still refused, since an earlier installation of the same folders may have given it out, but the messages name both possible causes.

**Tests.** `deploy/prometheus/alerts_test.yml`, and `TestANumberFromBeforeTheFirstCommitIsNotCalledARestore` in `cmd/harrowgate`.

**Cost.** Installed copies of the alert have to be replaced.
