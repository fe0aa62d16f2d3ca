# One node on each machine with the label tidepool=node. See docs/kubernetes.md.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: tidepool
# The highest outside Kubernetes's own classes.
value: 1000000000
description: Volumes cannot fail over without Tidepool's nodes.
---
# A drain passes a machine only while the nodes of all others answer 200 on /readyz.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidepool
spec:
  selector:
    matchLabels: {app: tidepool, component: node}
  maxUnavailable: 1
---
# A drain would skip a DaemonSet's pods, and their budget with them. A Deployment would restart pods when this file
# changes, which is left to `tidepool rollout`. A pod runs the node of whichever machine it lands on, so no node moves.
apiVersion: apps/v1
kind: ReplicaSet
metadata:
  name: tidepool
spec:
  # Give the number of machines to `kubectl scale`. An outdated number here would stop nodes at the next `apply`.
  selector:
    matchLabels: {app: tidepool, component: node}
  template:
    metadata:
      labels: {app: tidepool, component: node}
    spec:
      nodeSelector: {tidepool: node}
      priorityClassName: tidepool
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidepool}
      # As for a DaemonSet, but for the cordon. A machine that has lost the control plane needs its node more than ever.
      tolerations:
        - {key: node.kubernetes.io/not-ready, operator: Exists}
        - {key: node.kubernetes.io/unreachable, operator: Exists}
        - {key: node.kubernetes.io/network-unavailable, operator: Exists}
        - {key: node.kubernetes.io/disk-pressure, operator: Exists}
        - {key: node.kubernetes.io/memory-pressure, operator: Exists}
        - {key: node.kubernetes.io/pid-pressure, operator: Exists}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400}
      initContainers:
        # fsGroup does not apply to a host's folders. This fails if the node's folder is missing.
        - name: own-folders
          image: tidepool:0.9.0
          command: [chown, "7400:7400", "/var/lib/tidepool/$(MACHINE)", /var/lib/tidepool, /marks, /notes]
          env:
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidepool}
            - {name: marks, mountPath: /marks}
            - {name: notes, mountPath: /notes}
      containers:
        - name: node
          image: tidepool:0.9.0
          args:
            - node
            - --name=$(MACHINE)
            - --topology=/etc/tidepool/topology/nodes.csv
            - --cluster=/etc/tidepool/secret/cluster
            - --data=/var/lib/tidepool/$(MACHINE)
            - --marks=/marks
            # The probes come to the machine's first address, which need not be the node's.
            - --api-bind=0.0.0.0:7400
          env:
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          startupProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /healthz}
            failureThreshold: 60
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /healthz}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /readyz}
            # Drains go by this, so it must not be half a minute old.
            periodSeconds: 2
            failureThreshold: 1
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            # A running node must notice a disk that is mounted or unmounted on the machine.
            - {name: data, mountPath: /var/lib/tidepool, mountPropagation: HostToContainer}
            - {name: marks, mountPath: /marks}
            # The node notes here which disk it ran on, and then refuses to start while that disk is missing.
            - {name: notes, mountPath: /var/tmp/tidepool-tidepool}
            - {name: topology, mountPath: /etc/tidepool/topology}
            - {name: secret, mountPath: /etc/tidepool/secret}
      volumes:
        - name: data
          hostPath: {path: /var/lib/tidepool, type: Directory}
        - name: marks
          hostPath: {path: /dev/shm/tidepool-pod, type: DirectoryOrCreate}
        - name: notes
          hostPath: {path: /var/cache/tidepool-pod, type: DirectoryOrCreate}
        - name: topology
          configMap: {name: tidepool-nodes}
        - name: secret
          secret: {secretName: tidepool-cluster, defaultMode: 0440}
