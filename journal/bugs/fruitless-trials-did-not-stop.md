# Fruitless trials did not stop

**Found by** `TestTrialsThatGainNothingSoonStop`, once an unrelated change began its story 150 ms later. It had passed by the luck of its timing.

**How it showed.** With every link slow, primaries went on giving way: three every 10 s, where the story allows seven in the first 20 s and three in the next 40.

**Cause.** Nothing reset the count of trials. Three shortcuts went round the back-off, each on the word of a backup's figures:

- A primary that has led for 10 s and carries under half of a backup's promise has a new trouble, and gives way at once. But the promise of an untried backup never faded during a shortage. The hurried handover ended in an election, which that backup lost. So it stayed untried, and promised 197,000 for ever on links that carried 38,000. One dip in a primary's rate had the same effect.
- The winner of that election compared itself with the same promise, and passed its part on at once.
- A backup whose record was a tenth better waited less than the back-off, though records differ by more than that from chance alone.

**Fix.** The back-off bounds the number of trials, whatever the figures say: the next is due only when the shortage has lasted as long as all the doubled waits so far (`trialIsDue` in `health/trial.go`).
The one exception is a new trouble, which now needs present evidence: every promise fades, and the rate must be low over a second. Beats are unchanged, so a replica of 0.4.0 just follows its old rules while it leads.

Stories that broke a limit, with starts 37 ms apart:

| rules | of the first 16 | of the first 48 | of 64 more, not used to choose |
|---|---|---|---|
| as they were | 11 | not run | 34 |
| every promise fades | 2 | 6 | |
| the bound | 5 | 12 | |
| both | 1 | 3 | |
| **both, and one dip is no new trouble** | **0** | **0** | **0** |

Mending each shortcut by itself, without the bound, took four changes and left 1 of 48. Counting views instead of changes of primary made no difference.

**Tests.** The story with slow links now runs at 16 starts, with its limits unchanged. Each of the three parts is a planted bug.

**Cost, and what is left.** A new trouble in the middle of a shortage takes a second or more to show, where it took about a quarter of one.
Where four links of five turn slow at once, trials do not reliably find the good one: 10 s after it first led, or after 40 s if it had not by 30 s, it led in 17 of 24 stories, both before and after this fix.
