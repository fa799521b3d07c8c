# From an unpacked release, which scripts/release.sh makes: docker build -f deploy/Dockerfile -t tessaly-pay:0.8.0 .
#
# NOT TESTED: the image has never been built. The release that it copies is tested by ReleaseIT.

FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 tpay && install -d -o tpay -m 700 /var/lib/tpay
WORKDIR /opt/tessaly-pay
COPY tpay THIRD-PARTY.md ./
COPY lib lib
COPY licenses licenses
COPY scripts scripts
COPY workloads workloads
ENV PATH=/opt/tessaly-pay:$PATH
RUN tpay train
USER 10001
WORKDIR /var/lib/tpay
VOLUME /var/lib/tpay
EXPOSE 7101 7201
ENTRYPOINT ["tpay"]
CMD ["--help"]
