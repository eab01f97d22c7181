# The simulator updated files at a site that had not received them

Found by seeds 18942 and 25107 at `8122cf9`.

- **Symptom.** "Retirement has emptied a file which every site held in full."
- **Cause.** The setup waited for all sites but the one that is later lost. On a degraded link, that site created a new file of the same name. Retirement rightly emptied it, and the old file kept its content under a conflict name, as both traces show.
- **Fix.** The setup waits for that site too. The assertion is the same.
- **Cost.** Seeds with a lost site take another course.
- **Test.** The simulator.
