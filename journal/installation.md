# Installing nodes and rotating their secrets

## The problem
Adding a node took 7 manual steps, and a rotation on 8 nodes took 17. The default Keycloak set-up needed edits of six files.

## Options
| Option | Result |
|---|---|
| Send new secrets over the peer port | The operator's certificate could then replace any node's keys, the unit would need a writable `/etc/korvel`, and it cannot install a new node or repair an expired one |
| Nodes request certificates from an online authority | The authority's key would be in the cluster |
| **ssh and a short script** | Chosen. It adds no right and no protocol. The command then reads the certificate on the peer port, because a failed reload is otherwise only a log line |

In Kubernetes, one StatefulSet for all nodes would roll by itself, but its pods share a template: each would get every node's secrets, and none could be tied to the zone in its `node.toml`.
With one for each node, a new image would restart all at once, so they use `OnDelete`.

The test replaces ssh and systemd with scripts. Neither real one has run the script.

## Following the guide
A script ran the guide's commands on four nodes in three zones, with MinIO and Keycloak 26.5.6. It imported the generated realm, to which it added only users and a policy for reusable one-time codes,
and it started and signalled the nodes itself. Enrolments and links with a second factor, the help desk's revocation, the operator's revocation while Keycloak was stopped, a new node,
a zone's maintenance, all four rotations and a move of all addresses needed no edit of a node's files. No message was lost.
