# The Debian package

**Dead links.** The package shipped `README.md` and `docs/`, which link to the journal, the examples, the history check and the changelog. The choices were to strip
those links, to point them at a web address, which the project lacks, or to ship the targets. They are about 2 MB beside 180 MB of jars, so the package ships them.
`dh_installchangelogs` renamed `CHANGELOG.md` to `changelog.gz`, where lintian expects Debian's syntax, so it now skips that file. All 863 relative links name a file of the package.

**Maintainer.** It was an invented address. It is now `DEBFULLNAME <DEBEMAIL>`, as in Debian's tools, and by default the last committer. The project states no license, so neither does the package.

**Check.** `lintian` reports no error or warning, apart from the overridden Java class version, and `systemd-analyze verify` passes. Three mount namespaces had the unpacked package as `/usr` and `/etc`,
and the user of its sysusers file. Each ran the unit's `ExecStart` with its user, umask, environment and capabilities, on the shipped `machine.conf` with one node, credentials and a user file.

| Step | Result |
|---|---|
| `cluster create`, SMTP on port 25, IMAP with STARTTLS through another machine | The message arrived |
| `ExecReload` | Exit code 0; reloaded the credentials and the certificate |
| SIGTERM to the main process (the unit has no `ExecStop`) | Exit code 143 after 4 to 5 s, which `SuccessExitStatus` lists |
| A second start | Ready, with the message |

The first attempt failed: with an IP address in `http.listen` and a certificate for the host's name, every command with `--config` fails its TLS check, and so does `ExecReload`.
The command now connects to the address and sends the host of `nodes.ID` as the TLS server name, which the JDK then verifies: peers check the same name on the transport.
Two other fixes were rejected. `localhost` is in every node's certificate, so verifying that name would accept any host's. Connecting to the host's name fails if it resolves to another interface.

Untested: the unit under systemd itself, so its sandbox (`ProtectSystem`, `PrivateTmp`) and restarts; and `LimitNICE`, which the test machine does not permit.
