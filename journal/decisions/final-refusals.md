# Which refusals of a ballot are final

**Problem.** Replicas sign statements that a ballot can never become valid, and the voter acts on them. If such a ballot
is logged later, honest replicas have signed a falsehood. The cases were found on paper; `BallotBoxTest` has them.

| Draft | Counterexample | Rule |
| --- | --- | --- |
| A replaced hash other than the current ballot's is final | Ballot 2 overtakes ballot 1, which it replaces. It is valid as soon as ballot 1 is logged | Final only if it replaces none, or a ballot that is already replaced. The state keeps the set of replaced hashes |
| A key other than the credential's is final | The voter has the new letter before the reissue is logged | Final only for a revoked key |
| A revoked key is final | Registrars reissue from A to B and back to A, which also makes the first reissue valid again | A key never returns to its roll index |
| An invalid proof is final | The proof binds the election key, which a complaint can change until polls open | No ballot is verified before polls open |

**Cost.** A ballot signed with a wrong code never gets a final refusal before the close. So a client compares its key with
the credential's before it sends anything.
