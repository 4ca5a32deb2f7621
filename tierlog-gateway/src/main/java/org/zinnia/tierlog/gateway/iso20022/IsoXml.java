package org.zinnia.tierlog.gateway.iso20022;

import com.ctc.wstx.api.ReaderConfig;
import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import com.ctc.wstx.util.SymbolTable;
import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBElement;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Marshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;

/** The XML parser, and the writer of Prowide's ISO 20022 model, which has no namespaces. */
final class IsoXml {
  private static final int MAX_ELEMENT_DEPTH = 64;

  private static final XMLInputFactory INPUT_FACTORY =
      configureFactory(
          new WstxInputFactory() {
            @Override
            public ReaderConfig createPrivateConfig() {
              return getConfig().createNonShared(new NameTable());
            }

            // Woodstox would keep the names of up to 500 documents, whatever their length.
            @Override
            public synchronized void updateSymbolTable(SymbolTable names) {}
          });
  private static final JAXBContext CONTEXT = createContext();

  private IsoXml() {}

  static XMLStreamReader createReader(InputStream input) throws XMLStreamException {
    return new PrefixLimitingReader(INPUT_FACTORY.createXMLStreamReader(input));
  }

  /** {@code xml} is a copy of an element that has passed the limits of a stream. */
  static XMLStreamReader createReader(String xml) throws XMLStreamException {
    return INPUT_FACTORY.createXMLStreamReader(new StringReader(xml));
  }

  static <T> void writeElement(String name, Class<T> type, T value, OutputStream output)
      throws IOException {
    try {
      Marshaller marshaller = CONTEXT.createMarshaller();
      marshaller.setProperty(Marshaller.JAXB_FRAGMENT, true);
      marshaller.marshal(new JAXBElement<>(new QName(name), type, value), output);
    } catch (JAXBException e) {
      throw new IOException("cannot write element " + name, e);
    }
  }

  private static XMLInputFactory configureFactory(XMLInputFactory factory) {
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    // Each element's namespace is compared with a constant.
    factory.setProperty(XMLInputFactory2.P_INTERN_NS_URIS, true);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_ELEMENT_DEPTH);

    return factory;
  }

  private static JAXBContext createContext() {
    try {
      return JAXBContext.newInstance(FIToFIPaymentStatusReportV10.class);
    } catch (JAXBException e) {
      throw new IllegalStateException("cannot load the ISO 20022 model", e);
    }
  }
}
