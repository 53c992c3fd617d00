# Six storage nodes in three or more availability zones, for Kubernetes 1.35 or later, or 1.34 with the
# feature gate PodTopologyLabelsAdmission.
# docs/operations.md has the commands that create the secret and form the cluster.
apiVersion: v1
kind: Service
metadata:
  name: ringkv
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: ringkv}
  ports:
    - {name: cluster, port: 7000}
    - {name: https, port: 7080}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ringkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: ringkv}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ringkv
spec:
  serviceName: ringkv
  replicas: 6
  podManagementPolicy: Parallel
  # A RollingUpdate of Parallel pods restarts one while another is down, unless the feature gate
  # MaxUnavailableStatefulSet is on. docs/operations.md has the loop that updates the pods.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector:
    matchLabels: {app: ringkv}
  template:
    metadata:
      labels: {app: ringkv}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: ringkv}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          minDomains: 3
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: ringkv}
      containers:
        - name: node
          # Replace with the image built from deploy/Containerfile, in your registry.
          image: localhost/ringkv:latest
          imagePullPolicy: IfNotPresent
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # Kubernetes copies this label from the machine to the pod.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            # Created after init. A pod that then starts on an empty volume forms no second cluster.
            - name: RINGKV_CLUSTER_ID
              valueFrom:
                configMapKeyRef: {name: ringkv-cluster, key: id, optional: true}
            - {name: DOMAIN, value: "ringkv.$(POD_NAMESPACE).svc"}
          args:
            - node
            - --data-dir=/var/lib/ringkv/data
            - --credentials=/etc/ringkv/node.pem
            - --listen=:7000
            - --http=:7080
            - --advertise=$(POD_NAME).$(DOMAIN):7000
            - --join=ringkv-0.$(DOMAIN):7000,ringkv-1.$(DOMAIN):7000,ringkv-2.$(DOMAIN):7000
            - --rack=$(ZONE)
            - --log-format=json
          ports:
            - {name: cluster, containerPort: 7000}
            - {name: https, containerPort: 7080}
          startupProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            # Other pods may resolve the name to its old IP address for 30 s. An eviction waits
            # only for the previous pod's readiness, and not for minReadySeconds.
            initialDelaySeconds: 35
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/ringkv}
            - {name: credentials, mountPath: /etc/ringkv, readOnly: true}
            # Without the label, this stops the container with "missing value for ZONE". It would otherwise run without a rack.
            - {name: zone-check, mountPath: /zone-check, subPathExpr: $(ZONE), readOnly: true}
      volumes:
        - {name: zone-check, emptyDir: {}}
        - name: credentials
          # Mode 0440: ringkv refuses a credential that other users can read.
          secret: {secretName: ringkv-node, defaultMode: 288}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 250Gi}
