# A certificate names the revocations that it outlives

A revocation is a name and a time. A certificate from a fast clock that reached no cluster was dated after a revocation that came later, and so escaped it. Only the last option here was built.

| option | verdict |
|---|---|
| Every certificate must name the revocation in force | Those of 0.5.0 name none, and its signer drops the field at a renewal. Devices would be shut out by the upgrade. |
| The date's last digits name the revocation | It survives old signers and needs no new field. But one random date in a million would look like a mark, which is ten devices of a large fleet. |
| An offline certificate gets the last date that its folder knows to have passed | No server changes. But it may then be dated before a predecessor from another folder, which `revoke --keep` would miss with right clocks. |
| Only a certificate whose date was not checked names what its folder knew | Chosen. A checked date is exact, so nothing changes for those. The log keeps its format. An old signer or edge falls back to the date. |

The certificate also names its predecessors' dates. A folder that never reaches the cluster does not hear of `revoke --keep`, whose time is the kept certificate's date. Without them, its second rotation of a fleet would shut the fleet out.
