# The runs behind the figures of 0.5.0

[Performance](../docs/performance.md) lists most runs itself. This page has the rest, all from `bench/figures.py` at `06aa0319`.

## The other ways in and out

These had 16 cores, while simulations kept the other 16 busy. 0.4.0 ran first in each pair.

| part | case | unit | 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| `files` | outbox, 1 of 100 B | ms | 23; 28; 28 | 27; 29; 34 |
| `files` | outbox, 10000 of 100 B | ms | 1,346; 1,478; 1,293 | 1,265; 1,387; 1,498 |
| `files` | outbox, 300 of 200000 B | ms | 933; 723; 699 | 629; 683; 688 |
| `files` | publish 1 line | ms | 20; 22; 26 | 134; 25; 37 |
| `files` | publish 50,000 in order | ms | 4,093; 3,997; 4,423 | 3,904; 4,336; 4,932 |
| `files` | publish 2,000,000, parallel 256 | ms | 6,154; 4,005; 4,583 | 3,808; 4,294; 4,949 |
| `files` | publish 1,000 of 256 KiB | ms | 3,330; 1,069; 1,220 | 1,038; 1,461; 1,378 |
| `files` | consume 1 among them | ms | 13; 18; 21 | 21; 26; 25 |
| `files` | consume 50,000 | ms | 86; 147; 172 | 92; 174; 89 |
| `files` | consume 1,000 of 256 KiB | ms | 496; 413; 507 | 254; 463; 379 |
| `files` | consume 2,000,000 | ms | 738; 766; 778 | 641; 687; 696 |
| `files` | consume --json 2,000,000 | ms | 1,256; 1,249; 1,247 | 1,440; 1,643; 1,791 |
| `files` | consume --name 2,000,000 | ms | 726; 779; 791 | 780; 821; 874 |
| `files` | consume 2,000,000 in 4 shares | ms | 1,477; 1,745; 1,640 | 1,019; 1,413; 1,625 |
| `files` | GET 1 | ms | 28; 27; 27 | 26; 23; 31 |
| `files` | GET 2,000,000 | ms | 1,656; 1,802; 2,390 | 2,201; 2,276; 2,392 |
| `writes` | 16 B | writes/s | 1,178,629; 1,211,586; 1,322,592 | 1,056,990; 1,055,747; 1,018,270 |
| `writes` | 256 KiB | writes/s | 1,966; 1,993; 2,104 | 1,662; 1,834; 1,799 |
| `writes` | one topic | writes/s | 800,765; 814,218; 883,854 | 572,207; 754,098; 657,662 |
| `writes` | 100,000 topics | writes/s | 713,503; 752,822; 766,152 | 614,903; 719,792; 663,797 |
| `writes` | 300 that wait | writes/s | 115,910; 119,056; 114,924 | 95,838; 97,840; 106,085 |
| `writes` | alone | writes/s | 960; 953; 1,060 | 771; 758; 914 |
| `doors` | https, 16 B | writes/s | 74,412; 71,318; 71,754 | 69,629; 74,788; 70,375 |
| `doors` | https, 200 kB | writes/s | 2,122; 1,992; 1,977 | 1,910; 1,868; 2,120 |
| `doors` | qos1, 16 B | writes/s | 95,520; 112,950; 119,216 | 90,636; 100,128; 105,014 |
| `doors` | qos1, 200 kB | writes/s | 1,780; 2,078; 2,206 | 1,919; 1,492; 1,766 |
| `doors` | qos2, 16 B | writes/s | 44,588; 66,028; 57,916 | 54,734; 51,598; 40,881 |
| `doors` | qos2, 200 kB | writes/s | 958; 1,350; 1,535 | 1,316; 1,256; 1,200 |
| `doors` | https, alone | writes/s | 470; 696; 848 | 597; 518; 586 |
| `doors` | qos2, alone | writes/s | 305; 391; 359 | 344; 364; 372 |
| `python` | 1 x 100 B | writes/s | 68; 68; 61 | 58; 70; 73 |
| `python` | 1000 x 100 B | writes/s | 537; 548; 591 | 493; 707; 527 |
| `python` | 20000 x 100 B | writes/s | 10,229; 10,318; 9,893 | 9,086; 12,355; 8,588 |
| `python` | 300 x 262144 B | writes/s | 1,015; 681; 748 | 876; 706; 837 |

## The main job's processor time

| µs a write: the servers' + the clients' | W1 | W2 | W3 |
|---|---|---|---|
| `6ae5b46` | 46+48, 47+50, 48+51 | 9.0+10.1, 9.6+11.0, 9.4+11.1 | 57+67, 59+70, 61+74 |
| 0.4.0 | 42+41, 41+42, 41+42 | 11.6+10.7, 11.9+11.3, 12.1+11.6 | 57+59, 58+60, 61+65 |
| 0.5.0 | 46+45, 45+44, 46+46 | 10.9+10.9, 12.1+13.1, 11.4+11.8 | 45+62, 46+64, 49+70 |
| dragonboat | 66+36, 59+35, 67+39 | 52+27, 53+31, 47+28 | 84+53, 85+54, 88+56 |

## A wrong conclusion

Shortly before these runs, [a comparison of 2 s runs](closed-loop-limits.md#against-040) showed no loss for writers that wait for each answer, and so the search for its cause was dropped.
That was wrong. Here 0.5.0 was slower than 0.4.0 in every pair of W1, of 300 writers and of one. In W1 both the servers and the clients spend about a tenth more on a write.
