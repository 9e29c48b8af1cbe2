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
