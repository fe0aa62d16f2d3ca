# Alert rules for one Tidepool cluster, whose nodes are scraped as the job "tidepool". See docs/monitoring.md.
# A page means that volumes stall now, or would with one more failure. A ticket can wait for the morning.
groups:
  - name: tidepool-volumes
    rules:
      - alert: TidepoolCellsWithoutQuorum
        # After a reboot, a cell with five members has a quorum again in less than this.
        expr: sum(tidepool_cells{healthy_members=~"[0-3]"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} cells have fewer than 4 healthy members"
          action: "`tidepool status` names the nodes that they wait for, and says what else they need."
      - alert: TidepoolCellsAwaitVouch
        expr: sum(tidepool_cells_awaiting_vouch) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} cells have too few members to rule out an old disk after a reboot"
          action: "Start a missing node. Or, if no disk was restored or cloned, run the `tidepool vouch NODE`, `rack:NAME` or `zone:NAME` that `tidepool status` prints."
      - alert: TidepoolCellsLost
        expr: sum(tidepool_cells_lost) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} cells are lost: their members were wiped or removed"
          action: "`tidepool recover catalog && tidepool recover volumes` lists them. Then follow docs/disasters.md."
      - alert: TidepoolCellsWithoutSlack
        expr: sum(tidepool_cells{healthy_members="4"}) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} cells can lose no more members"
          action: "Stop nothing else. `tidepool status` says whether repair is stopped or holding back."
      - alert: TidepoolFailoversUnanswered
        expr: sum(increase(tidepool_failovers_unanswered_total[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: Promotes have ended without an answer
          action: "Run `tidepool status --from NODE` for a node near the storage servers that ask."
      - alert: TidepoolFailoversSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidepool_failover_wait_seconds_bucket[10m]))) > 0.5
        labels: {severity: ticket}
        annotations:
          summary: "The p99 wait of a promote is {{ $value | humanizeDuration }}"
          action: Look for slow syncs, refusals and dropped packets.
      - alert: TidepoolReplicasDisagree
        expr: tidepool_divergences_total > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} found two states for one slot, which is a bug"
          action: "Run `tidepool repair stop`, and keep the logs and data folders of the nodes that its log names."

  - name: tidepool-repair
    rules:
      - alert: TidepoolRepairStalled
        expr: sum(tidepool_cells{healthy_members!="7"}) > 0 and sum(increase(tidepool_repair_swaps_total[10m])) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} cells are short of members, and none is being repaired"
          action: "`tidepool status` says why. Bring back the silent nodes, or add some."
      - alert: TidepoolRepairStopped
        expr: max(tidepool_repair_stopped) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Repair has been stopped for an hour
          action: "`tidepool repair start`"
      - alert: TidepoolNodesHeld
        # The median, since a node that is cut off holds all others.
        expr: quantile(0.5, tidepool_nodes{state="held"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes are silent, and repair is waiting for them"
          action: Check the power and the switches of the racks that `tidepool status` names.

  - name: tidepool-nodes
    rules:
      - alert: TidepoolNotScraped
        expr: absent(up{job="tidepool"} == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No node can be scraped, so every other rule is blind
          action: Check the nodes, the token and the certificate.
      - alert: TidepoolNodesUnknownToPrometheus
        expr: max(sum without (state) (tidepool_nodes)) - count(up{job="tidepool"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus lacks {{ $value }} of the nodes, so their cells are in no count"
          action: Have it find them through /v1/targets, as in docs/monitoring.md.
      - alert: TidepoolNodeNotReady
        expr: up{job="tidepool"} == 0 or tidepool_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
          action: Its /servingz or its log gives the reason. Its cells are repaired without it.
      - alert: TidepoolNodeCutOff
        expr: tidepool_cut_off == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach most nodes"
          action: "`tidepool status --from NODE` shows its side."
      - alert: TidepoolDiskFault
        expr: tidepool_disk_fault == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes no writes"
          action: Free some space, or replace the disk. Replace one at a time, and only if `tidepool what-if` calls that safe. Never restore a data folder from a copy.
      - alert: TidepoolCallersRefused
        # A client that is locked out speaks every 45 s at the least. One command with an old file is over sooner.
        expr: sum by (reason) (increase(tidepool_lockouts_total[3m])) > 0
        for: 4m
        labels: {severity: page}
        annotations:
          summary: "Nodes refuse a credential, key or token: {{ $labels.reason }}"
          action: "A storage server that is refused cannot fail over. `tidepool status` says whose it is."
      - alert: TidepoolRequestsDenied
        expr: >-
          sum(increase(tidepool_access_denied_total{reason!="unproven"}[10m])) > 0
          unless sum(increase(tidepool_lockouts_total[10m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Some caller keeps showing a bad token, or asking for what it may not have
          action: "No failover depends on it. `tidepool status` says who it is."
      - alert: TidepoolCredentialExpiring
        expr: min(tidepool_credential_soonest_expiry_seconds > 0) - time() < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A credential that is in use expires within a week
          action: "`tidepool credential list` says whose. Issue it again and replace the file, which needs no restart."
      - alert: TidepoolAgentDown
        expr: up{job="tidepool-agent"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer, so its server cannot fail over"
          action: See `systemctl status tidepool-agent` there, unless the whole server is down.
      - alert: TidepoolAgentNotReady
        expr: tidepool_agent_not_ready{reason!="barred"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.server }} could not fail over: {{ $labels.reason }}"
          action: Its agent's /readyz says more. `tidepool credential issue` replaces a credential that is refused.
      - alert: TidepoolServerBarred
        expr: tidepool_agent_not_ready{reason="barred"} == 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} runs, but has been barred for a day"
          action: "`tidepool unbar` lets it take copies again, and `tidepool remove-server` forgets it."
      - alert: TidepoolRolledBack
        expr: max(tidepool_rollback_reported) > 0
        labels: {severity: page}
        annotations:
          summary: A storage server has seen a record that the cluster has forgotten, so a volume may get two primaries
          action: "`tidepool status` names it. Follow the runbook, under: The cluster has forgotten decisions."
      - alert: TidepoolTwinRefused
        expr: tidepool_twin_refused == 1
        labels: {severity: ticket}
        annotations:
          summary: "Another process tried to run under the name of {{ $labels.instance }}"
          action: "`tidepool status` gives its address. Give another cluster a cluster file of its own, and stop a node before its replacement starts."
      - alert: TidepoolNodesAwaitWitnesses
        expr: sum(tidepool_disk_finding{finding="asking"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} rebooted nodes cast no vote until they reach another zone"
          action: "Start another zone, or mend the network to it. Or, if no disk was restored, run the `tidepool vouch` that `tidepool status` prints."
      - alert: TidepoolDiskUnproven
        expr: tidepool_disk_finding{finding=~"asking|unwitnessed|suspect"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is not proven ({{ $labels.finding }}), so its seats do not count in full"
          action: "Start any silent node, and see that repair is on. `tidepool status` says if cells need more than that."
      - alert: TidepoolFolderCopied
        expr: tidepool_disk_finding{finding="copy"} == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} runs on a copied data folder, whose seats do not vote"
          action: "Repair has not replaced them. `tidepool status` says whether cells need a recovery. Never vouch for a backup."
      - alert: TidepoolDiskWasOld
        expr: tidepool_disk_finding{finding="old"} == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} started on a disk that lacks writes which it had synced"
          action: "Repair replaces its seats. If nobody restored a snapshot, check the disk's write cache. A restart of the node ends this alert."
      - alert: TidepoolVolumeHasOneCopy
        expr: max(tidepool_volumes_one_copy_oldest_seconds) > 3600
        labels: {severity: ticket}
        annotations:
          summary: "A volume has had only one copy for {{ $value | humanizeDuration }}"
          action: "`tidepool list --one-copy` names their primaries. Each needs a server in its zone that runs, has room and is not cordoned."
      - alert: TidepoolReplicasQuarantined
        expr: sum(tidepool_quarantined_replicas) > 0
        labels: {severity: page}
        annotations:
          summary: "A bug has taken out {{ $value }} replicas"
          action: "`tidepool status` names their nodes and volumes. If a release brought this, go back."
      - alert: TidepoolBugContained
        expr: increase(tidepool_contained_faults_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} met a bug, and went on"
          action: Look for "A bug was contained" in its log, and report it.
      - alert: TidepoolDataSetAside
        expr: tidepool_set_aside_bytes > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found its data void at a start, and keeps the files"
          action: Its log says why. Once `tidepool status` finds every cell whole, delete the set-aside folders in its data folder.
      - alert: TidepoolLogLinesDropped
        expr: increase(tidepool_log_lines_dropped_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is dropping lines of its log"
          action: Whatever reads its standard error has stalled. The node itself is not held up.
      - alert: TidepoolNearLimit
        expr: tidepool_limit_used_ratio >= 0.7
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of the {{ $labels.resource }} that it allows itself"
          action: Give it a larger heap, more disk space or more open files. At 80% it refuses growth.
      - alert: TidepoolCatalogNearlyFull
        expr: max(tidepool_catalog_fullest_shard_ratio) >= 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The catalog's fullest shard is {{ $value | humanizePercentage }} full"
          action: At 100% it takes no new name. Finish any upgrade, delete volumes, or put new ones in another cluster.
      - alert: TidepoolFull
        expr: tidepool_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses new cells, and writes that would grow its volumes"
          action: "`tidepool status` says what it is short of. Give it more, or delete keys or volumes. Failovers go on."
      - alert: TidepoolSyncsSlow
        expr: histogram_quantile(0.9, rate(tidepool_sync_seconds_bucket[10m])) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "One sync in ten on {{ $labels.instance }} takes {{ $value | humanizeDuration }}"
          action: Drain the node, and check its disk.
      - alert: TidepoolRefusingFailovers
        expr: sum by (instance) (rate(tidepool_requests_total{priority="failover", outcome="refused"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing failover requests"
          action: It is overloaded, or its disk is faulty.
      - alert: TidepoolLargeDatagramsDropped
        expr: sum(tidepool_large_datagrams_dropped) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes have a path that drops large datagrams"
          action: "`tidepool status` names the paths. Raise their MTU, or let IP fragments through."
      - alert: TidepoolLinkLossy
        expr: avg_over_time(tidepool_link_loss_ratio[5m]) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} loses {{ $value | humanizePercentage }} of its round trips"
          action: Check that machine's cable, port and load.
      - alert: TidepoolCellsMisplaced
        expr: sum by (flaw) (tidepool_cells_misplaced) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} cells are badly placed ({{ $labels.flaw }})"
          action: "`tidepool status` says how. Check the labels of nodes and servers, or add nodes."
      - alert: TidepoolPacketsUnauthentic
        expr: rate(tidepool_packets_dropped_total{reason="unauthentic"}[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets packets that it has no key for"
          action: A client or node has an old cluster file, or one of another cluster.
      - alert: TidepoolBackupOld
        expr: time() - max(tidepool_last_backup_seconds) > 86400
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: No whole backup has been taken for over a day
          action: "Read the log of tidepool-backup, or run `tidepool backup`, which says what it cannot read."
      - alert: TidepoolUpgradeUnfinished
        expr: max(tidepool_upgrade_pending) > 0
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: The new release's protocol level has been off for a day, and with it the features that need it
          action: "`tidepool status` says which nodes or old callers it waits for, or that an operator holds it."
