# `status --wait` overlooked a move that another folder had made

**Found by** an independent test, by a model.

**How it showed.** From an `add-operator` folder it succeeded while the new replicas were still copying. The manual's next step deleted the only whole copies of the log.

**Cause.** A move was recorded only in the `cluster.toml` that asked for it.

**Fix.** `move` and `spread` log each move as a fact of the directory before they print the folder to start. The primary's status lists the moves that have not happened, and those that were called off. Every command goes by that. The moving group adopts the fact itself, so this needs neither group 0 nor a new format.

Having the old machine report who copies from it was considered. That would miss a new machine that is yet to start, or has crashed.

**Tests.** `TestEveryOperatorKnowsOfAMoveThatIsUnderWay`.

**Cost.** One commit for each move. Primaries of 0.5.0 and earlier report no plans.
