# Three nodes in the namespace tpay, from the image that Dockerfile builds. They are spread over the zones
# that the machines name in their label topology.kubernetes.io/zone.
#
#   kubectl create namespace tpay
#   ./tpay certs --dir certs 'nodes=*.nodes.tpay.svc,api.tpay.svc,localhost'
#   kubectl -n tpay create secret generic tls --from-file=certs/nodes
#   kubectl -n tpay create secret generic keys --from-env-file=keys.env   # the four TPAY_ secrets in node.env
#   kubectl -n tpay apply -f deploy/statefulset.yaml
#   kubectl -n tpay exec tpay-0 -- tpay init --nodes 3
#
# To shrink it, run `tpay cluster remove` for the last pod first.
#
# NOT TESTED: no pod has been run from it. Checked: a Kubernetes 1.34 API server accepts it with
# `kubectl apply --validate=strict`, and has no warning at the pod security level "restricted".
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # Nodes become ready only by reaching each other.
  publishNotReadyAddresses: true
  selector: {app: tpay}
  ports:
    - {name: peers, port: 7201}
---
apiVersion: v1
kind: Service
metadata:
  name: api
spec:
  selector: {app: tpay}
  ports:
    - {name: https, port: 7101}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tpay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tpay}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tpay
spec:
  serviceName: nodes
  replicas: 3
  # No node is ready until three run, so starting them in order would never end.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: tpay}
  template:
    metadata:
      labels: {app: tpay}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tpay}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tpay}
      containers:
        - name: node
          image: tessaly-pay:0.8.0
          args:
            - node
            - --name=$(POD)
            - --zone=$(ZONE)
            - --data=/var/lib/tpay/data
            - --tls=/etc/tpay/tls
            - --http=0.0.0.0:7101
            - --listen=0.0.0.0:7201
            - --advertise=$(POD).nodes.tpay.svc:7201
            - --join=tpay-0.nodes.tpay.svc:7201,tpay-1.nodes.tpay.svc:7201,tpay-2.nodes.tpay.svc:7201
            - --gateway=https://gateway.example.com
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes 1.35 copies this label from the machine to the pod. Without it, the node has no zone.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            # These two are for commands run with kubectl exec.
            - {name: TPAY_URL, value: "https://localhost:7101"}
            - {name: TPAY_CA, value: /etc/tpay/tls/ca.crt}
          envFrom:
            - secretRef: {name: keys}
          ports:
            - {name: https, containerPort: 7101}
            - {name: peers, containerPort: 7201}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tpay}
            - {name: tls, mountPath: /etc/tpay/tls, readOnly: true}
            # Netty and Zstandard unpack their native libraries here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tls
          secret: {secretName: tls, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
