# One node on each machine with the label tidepool=node. See docs/deployment.md.
# A node is tied to its machine's rack, disk and /dev/shm, so its pod must never move.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: tidepool
spec:
  selector:
    matchLabels: {app: tidepool}
  # Kubernetes does not know which nodes share cells. Let `tidepool rollout` delete the pods.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {app: tidepool}
    spec:
      nodeSelector: {tidepool: node}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400}
      initContainers:
        # fsGroup does not apply to a host's folders. This fails if the node's folder is missing, as on a disk that is not mounted.
        - name: own-folders
          image: tidepool:0.7.0
          command: [chown, "7400:7400", "/var/lib/tidepool/$(MACHINE)", /var/lib/tidepool, /marks]
          env:
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidepool}
            - {name: marks, mountPath: /marks}
      containers:
        - name: node
          image: tidepool:0.7.0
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
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidepool}
            - {name: marks, mountPath: /marks}
            - {name: topology, mountPath: /etc/tidepool/topology}
            - {name: secret, mountPath: /etc/tidepool/secret}
      volumes:
        - name: data
          hostPath: {path: /var/lib/tidepool, type: Directory}
        - name: marks
          hostPath: {path: /dev/shm/tidepool-pod, type: DirectoryOrCreate}
        - name: topology
          configMap: {name: tidepool-nodes}
        - name: secret
          secret: {secretName: tidepool-cluster, defaultMode: 0440}
