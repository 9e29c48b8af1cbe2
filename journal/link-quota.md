# The quota of links

Three members who each linked and revoked every 8 s blocked a sender for 207 s, because each revocation seals their groups.
The options were compared on paper.

| Charge | Outcome |
|---|---|
| Each link request | A thief with only the password spends the owner's quota |
| Each approved link | Misses the revocation of a device that is still linking, which seals too |
| Each revocation, with a token reserved when the device is added | Chosen. It bounds the seals and never refuses a report |

96 a day replaces 32 devices twice. After that burst an account seals its groups at most once in 15 minutes.
