# A cluster of five machines. docs/containers.md says how to make its image and its secret.
apiVersion: v1
kind: Service
metadata:
  name: tollgate
spec:
  clusterIP: None
  # A pod becomes ready only after it has talked to the others.
  publishNotReadyAddresses: true
  selector: {app: tollgate}
  ports:
    - {name: https, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tollgate
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tollgate}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tollgate
spec:
  replicas: 5
  serviceName: tollgate
  # No pod becomes ready alone, so they must start together.
  podManagementPolicy: Parallel
  # A rolling update would then stop a pod even while others are down. Use deploy/restart-pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tollgate}
  template:
    metadata:
      labels: {app: tollgate}
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # Otherwise each mount changes every file, which after a reboot looks like a copied disk.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tollgate}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tollgate}
      initContainers:
        # The pod sees this machine's keys, and no other's.
        - name: unpack
          image: &image tollgate:0.1.0
          command: [sh, -ec]
          args: ["tar --extract --gzip --file=/machine.tgz --directory=/etc/tollgate; cp /cluster.toml /etc/tollgate"]
          env:
            - &machine
              name: TOLLGATE_MACHINE
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          securityContext: &unprivileged
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: bundle, subPathExpr: $(TOLLGATE_MACHINE).tgz, mountPath: /machine.tgz, readOnly: true}
            - {name: bundle, subPath: cluster.toml, mountPath: /cluster.toml, readOnly: true}
            - {name: config, mountPath: /etc/tollgate}
        # A new cluster's pods wait here for `tollgate found`. An older image that you go back to cannot.
        - name: await-founding
          image: *image
          command: [sh, -c, 'tollgate help "$0" >/dev/null 2>&1 || exit 0; exec tollgate "$0" "$@"', await-founding]
          args: [--cluster=/etc/tollgate/cluster.toml, --dir=/var/lib/tollgate]
          env: [*machine]
          securityContext: *unprivileged
          volumeMounts:
            - {name: config, mountPath: /etc/tollgate, readOnly: true}
            - {name: data, mountPath: /var/lib/tollgate}
      containers:
        - name: tollgate
          image: *image
          env:
            - *machine
            - {name: TOLLGATE_CA, value: /etc/tollgate/secrets/ca.pem}
            - {name: TOLLGATE_CLUSTER, value: /var/lib/tollgate/cluster.toml}
          ports:
            - {name: https, containerPort: 7400}
          # An update or an eviction stops the next pod only once this one's replicas have caught up.
          readinessProbe:
            exec:
              command: [tollgate, ready, --dir=/var/lib/tollgate]
            periodSeconds: 5
            timeoutSeconds: 5
          # `up` restarts a process that crashes. This is for a gateway that hangs for two minutes.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            requests: {cpu: 2, memory: 6Gi}
            limits: {memory: 6Gi}
          securityContext: *unprivileged
          volumeMounts:
            - {name: config, mountPath: /etc/tollgate, readOnly: true}
            - {name: data, mountPath: /var/lib/tollgate}
            - {name: marks, subPath: tollgate, mountPath: /dev/shm}
      volumes:
        - name: bundle
          secret: {secretName: tollgate}
        - name: config
          emptyDir: {medium: Memory}
        # The mark must outlast the pod, and not the node's boot (docs/disks.md).
        - name: marks
          hostPath: {path: /dev/shm, type: Directory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
