# The participation list names every register id

- **Problem.** Postal envelopes could not be checked against online ballots: no command listed who had voted.
- **Chosen.** Each registrar verifies the closed log, writes the list itself, and signs its hash. No log size is signed, because registrars read the board at different times and no ballot changes after the close.
- **Not chosen: only the ids with a ballot.** A mistyped id would then read as "has not voted", and its envelope would be counted twice. The list has `no` rows, so it reads as `not_on_roll`.
- **Not chosen: revocations in the list.** They are few and public, with index and time, so an id beside one would link a person to a roll index.
- **Separators.** Registrars agree on ids only without them, but `1-23` and `12-3` can be two voters. Only such groups keep hyphens.
- **Where the time goes,** at 4,000,000 voters and 3,800,000 ballots on 2 vCPUs: 38 s verify the log, and 19 s open the directory, normalize, sort and write the ids. The list has 72 MB. The board was generated with
  `TestElection` and `TestArchive`, and both runs read one imported directory with different keys.
- **Tests.** `ParticipationTest`, `ParticipationCommandTest`, `DeploymentGuideTest`.
