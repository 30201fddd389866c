# A second salvage brought back a retired authority

- **Found by:** an independent test, by a model.
- **How it showed:** The first successor replaced its authority. A second salvage from the old folder admitted retired credentials, and shut out the new ones. So did a single salvage from a copy of the folder that was older than a rotation.
- **Cause:** A successor always got the old folder's authority, and only `restore` and `promote` checked its age.
- **Fix:** It gets the newest authority among the old folder and the earlier successors' folders. `salvage` also refuses a folder that is older than the `node.pem` beside the survivor's data.
- **Test:** `TestASecondSalvageKeepsTheFirstSuccessorsAuthority` and `TestASalvageRefusesAFolderFromBeforeARotation`.
- **A bug of that fix:** An independent test found that the new edges could no longer stop the parent, which does not know the newer authority. They now also get a credential from the parent's. See `TestASecondSuccessorStopsItsParentThoughTheFirstRetiredTheAuthority`.
