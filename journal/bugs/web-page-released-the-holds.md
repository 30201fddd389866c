# A web page was taken for a listing without holds

- **Found by:** an independent test, by a model.
- **How it showed:** For 4 s a front end answered the listing of `holds/` with HTML and the status 200. `--keep` deleted a restored cluster's only copy of 11,796 records.
- **Cause:** The S3 library decodes any well-formed document as a listing, and pruning trusted one listing.
- **Fix:** An answer in HTML, or a listing with another root element, is an error. The catalog names the holds that it has seen, and one is released only if a request for it says so too. Names that are not a hold's, such as a folder's marker, are passed over.
- **Cost:** Each page of a listing is parsed twice.
- **Test:** `TestAWebPageIsNoAnswerOfTheStore`, `TestNeitherAListingThatLeavesAHoldOutNorAStrayObjectChangesWhatIsPruned`.
