# Open sessions locked an LDAP account (RP1)

A session confirmed its login by a bind whenever the entry's `entryCSN` changed. After a password change, six sessions made six failed binds, and `pwdMaxFailure: 5` locked
the account for every service. With `lastbind`, each bind changed the entry and caused the next.

| Case | Now |
|---|---|
| The entry shows when its password changed | A new time ends the session without a bind. Only a change of a lock attribute causes one, with a password that is still right |
| It shows no such time | A bind after each modification, as before. A failure is noted in the registry, and ends every session that was checked earlier |

Rejected: ending sessions at every modification, since under `lastbind` each login would end the user's other sessions. A digest of the failed password in the registry would be exact,
but would store something derived from a password. A lock before the bind would cost two Raft operations per renewal; renewals are spread over 27 s and the note takes milliseconds.

Costs: a session that logged in with the new password just before an old one failed can get one needless `BYE`. An account that is disabled only by an access rule, on an entry with a change time,
keeps its sessions unless `filter` excludes it.

`LdapUserStoreTest` counts `pwdFailureTime` on OpenLDAP: none with the change time, and one if it is hidden.
