# Bugs 441 and 443: a caller's name did not identify it

**Fixed before 0.4.0.** An independent model tester found both on a real gateway, with certificates from OpenSSL. `AccessTest` covers them.

**441.** The log and a 403 named a certificate by its subject, even if its role came from an alternative name. Two workloads with the subject `C=US,O=SPIRE` and
different `spiffe://` names were thus logged alike. A third was told to list that subject, which would have given its role to every workload of the authority.
The log now has the names that the roles file lists, and the 403 of an unlisted caller has all of its names. Logging all names always would repeat a long list of hosts in each line.

**443.** The certificate `CN=\payer`, with a literal backslash, paid under the entry `CN=payer`. The gateway printed the subject and parsed that text again, and Bouncy Castle
removes a value's leading backslash after it has decoded the escapes. A certificate's subject is now compared from its ASN.1 form, so no parser's leniency applies to it. The roles file's parser keeps the backslash too.
