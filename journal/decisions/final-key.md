# A confirmed key is final

**Problem.** A dealer could deal itself an invalid share, confirm, and complain a second before the opening. That reopened the
ceremony: at the floor one mixer kept the polls shut, and eight did so after a full ceremony. `ceremony-liveness.md` had assumed
that each delay costs a dealer, but a late dealer bought two rounds.

| Option | Judgement |
| --- | --- |
| Refuse complaints from confirmers | Not built. A colluder simply does not confirm |
| Refuse every complaint after the confirmation | Not built. A cheated member that was offline could not name the dealer, and nobody would know that its share is lost |
| A later complaint is evidence only | Chosen. The confirmers alone bound the coalition that can block the tally |

With a final key, a ceremony that timed out after ten minutes, weeks before the election, would needlessly fix it at the floor.
So no step times out before `key_deadline`.

Complaints are now valid while polls are open. Their proof was checked only on the consensus thread, so a trustee could have
slowed casting with false ones. Preverification now refuses them first.
