# A second restore forgot the first successor's consumers

- **Found by:** an independent test, by a model.
- **How it showed:** `restore finish` succeeded, and the unread records of a consumer that was made in the first successor were released.
- **Cause:** Its names were read only from the replicas' folders within its own. On real hosts the replicas run on copies of those.
- **Fix:** A salvage or restore also reads the backups that were made from that folder. If neither shows that successor's names, the finish fails until the operator gives or waives them.
- **Test:** `TestASecondRestoreForgetsNoConsumerOfTheFirstSuccessor`.
- **Cost:** A successor that never started looks the same, so the next one's finish needs `--without-names`.
- **Elsewhere:** A second independent test found that a promotion did neither, that the finish ignored the limits in the file that it had asked for, and that the parent's file ended the demand. The new folder now lists the earlier successors' histories, and which of them lack names. The finish takes their limits, and asks for each one's file. See `TestAPromotionForgetsNoConsumerOfAnEarlierSuccessor`.
