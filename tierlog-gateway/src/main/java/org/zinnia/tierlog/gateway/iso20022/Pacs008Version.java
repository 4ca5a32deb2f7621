package org.zinnia.tierlog.gateway.iso20022;

import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV08;
import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV09;
import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV10;
import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV11;
import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV12;
import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV13;
import org.jspecify.annotations.Nullable;

/** The versions of pacs.008 that a gateway settles. */
public enum Pacs008Version {
  V08(FIToFICustomerCreditTransferV08.class),
  V09(FIToFICustomerCreditTransferV09.class),
  V10(FIToFICustomerCreditTransferV10.class),
  V11(FIToFICustomerCreditTransferV11.class),
  V12(FIToFICustomerCreditTransferV12.class),
  V13(FIToFICustomerCreditTransferV13.class);

  final Class<?> modelType;
  final String messageName = "pacs.008.001." + name().substring(1);
  final String namespace = "urn:iso:std:iso:20022:tech:xsd:" + messageName;

  Pacs008Version(Class<?> modelType) {
    this.modelType = modelType;
  }

  static @Nullable Pacs008Version findByNamespace(String namespace) {
    for (Pacs008Version version : values()) {
      if (version.namespace.equals(namespace)) {
        return version;
      }
    }
    return null;
  }
}
